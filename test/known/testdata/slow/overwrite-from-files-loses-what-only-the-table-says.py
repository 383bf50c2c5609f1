"""An overwrite from a table's own files blanks an Iceberg default, moves a mapped Delta column, and, for a name with a dot, drops a later commit."""
from case import *
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import LongType

package = python_package()
catalog = SqlCatalog("c", uri=f"sqlite:///{TMP}/c.db", warehouse=f"file://{TMP}/w")
catalog.create_namespace("n")
ROWS = pa.table({"k": [1], "dp": [10]})


def copy(source, table, mode="overwrite"):
    return package.sql("SELECT * FROM t", tables={"t": source}, out=table, mode=mode, workers=1, progress=False)


def rows(table):
    if isinstance(table, DeltaTable):
        return pa.table(QueryBuilder().register("t", DeltaTable(table.table_uri)).execute("SELECT * FROM t").read_all()).to_pylist()
    return table.refresh().scan().to_arrow().sort_by("k").to_pylist()


def default(name):
    table = catalog.create_table(f"n.{name}", ROWS.schema)
    table.append(ROWS)
    table.update_schema().add_column("ploidy", LongType(), default_value=2).commit()
    return table, [task.file.file_path for task in table.scan().plan_files()]


def mapped(name):
    """Commits what Spark does to switch column mapping on, rename dp to old_dp, and add another dp."""
    write_deltalake(TMP / name, ROWS)
    log = TMP / name / "_delta_log"
    (meta,) = (action for action in map(json.loads, (log / f"{0:020}.json").read_text().splitlines()) if "metaData" in action)
    fields = [{"name": new, "type": "long", "nullable": True, "metadata": {"delta.columnMapping.id": i, "delta.columnMapping.physicalName": stored}}
              for i, (new, stored) in enumerate([("k", "k"), ("old_dp", "dp"), ("dp", "col-1")], 1)]
    meta["metaData"].update(schemaString=json.dumps({"type": "struct", "fields": fields}),
                            configuration={"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "3"})
    (log / f"{1:020}.json").write_text(json.dumps({"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}) + "\n" + json.dumps(meta))
    return (table := DeltaTable(TMP / name)), table.file_uris()


def dotted(name):
    first = ROWS.rename_columns(["k", "info.dp"])
    table = catalog.create_table(f"n.{name}", first.schema)
    dataset = copy(first, table, "append").dataset()
    table.append(pa.table({"k": [2], "info.dp": [20]}))
    return table, dataset


wrong = []
for make in default, mapped, dotted:
    table, _ = make(make.__name__ + "_control")
    before = rows(table)
    copy(table, table)
    if rows(table) != before:
        cannot("the control is wrong")
    table, files = make(make.__name__)
    try:
        copy(files, table)
    except package.Error:
        pass
    if rows(table) != before:
        wrong.append(f"{make.__name__}: {before} became {rows(table)}")
bug("; ".join(wrong)) if wrong else held()
