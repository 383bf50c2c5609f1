"""An overwrite fails from a list of the files of another table that shares its directory."""
from case import *
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

package = python_package()
ROWS = pa.table({"k": [1, 2]})


def commit(source, table):
    return package.sql("SELECT * FROM t", tables={"t": source}, out=table, mode="overwrite", workers=1, progress=False)


def chained():
    catalog = SqlCatalog("c", uri=f"sqlite:///{TMP}/c.db", warehouse=f"file://{TMP}/w")
    catalog.create_namespace("n")
    a, b = (catalog.create_table(f"n.{name}", ROWS.schema, properties={"write.data.path": f"{TMP}/data"}) for name in "ab")
    return commit(commit(ROWS, a).dataset(), b)


failed = []
for job in [chained]:
    try:
        job()
    except package.Error as error:
        failed.append(f"{job.__name__}: {error}"[:260])
bug("; ".join(failed)) if failed else held()
