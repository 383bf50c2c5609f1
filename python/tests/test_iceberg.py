"""An Iceberg table is joined as pyiceberg reads it, or refused."""

import datetime
import decimal
import json
import os
import pathlib
import struct
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import types
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.partitioning import partition_record_value
from pyiceberg.transforms import BucketTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, DoubleType, LongType, StringType
from pyroaring import BitMap

import lockstep

ROWS = pa.table(
    {
        "batch": ["12", "12", "13", None],
        "k": range(4),
        "depth": pa.array(range(4), pa.int32()),
        "lane": pa.array(range(4, 8), pa.int32()),
        "quality": pa.array([0.5] * 4, pa.float32()),
        "day": [datetime.date(2020, 1, 1)] * 4,
        "price": [decimal.Decimal("1.25")] * 4,
        "call": [{"alleles": ["A"], "phase": True}] * 4,
        "info": pa.array([[("a", 1)]] * 4, pa.map_(pa.string(), pa.int64())),
    }
)


@pytest.fixture
def empty(tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("lab")
    return catalog.create_table("lab.calls", ROWS.schema)


@pytest.fixture(params=["with field ids", "with a name mapping"])
def table(empty, request):
    if request.param == "with field ids":
        empty.append(ROWS)
    else:
        pq.write_table(ROWS, "added.parquet", store_decimal_as_integer=True)
        empty.add_files([os.path.abspath("added.parquet")])
    return empty


def append_file(table, path, file_format=FileFormat.PARQUET, **fields):
    """Commits a file, with what pyiceberg would not say of it."""
    file = DataFile.from_args(file_path=os.path.abspath(path), file_format=file_format, record_count=1, **fields)
    file.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def test_live_files_under_a_schema_and_partitions_that_changed(joins_as, table):
    with table.update_spec() as spec:
        spec.add_identity("batch").add_field("k", BucketTransform(2))
    table.append(ROWS.set_column(1, "k", pa.array(range(4, 8))))
    table.delete("k = 5")
    with table.update_schema() as schema:
        schema.add_column("added", StringType()).update_column("depth", LongType()).move_first("lane")
    joins_as(table, table.scan().to_arrow())


def test_files_that_leave_a_column_to_their_partition(joins_as, empty):
    with empty.update_spec() as spec:
        spec.add_identity("batch").add_identity("day")
    with empty.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": empty.schema().name_mapping.model_dump_json()})
    pq.write_table(ROWS.drop(["batch", "day"]), "hive.parquet")
    size = os.path.getsize("hive.parquet")
    append_file(empty, "hive.parquet", content=DataFileContent.DATA, partition=Record("007", 18262), file_size_in_bytes=size)
    joins_as(empty, empty.scan().to_arrow())

    with empty.update_spec() as spec:
        spec.remove_field("batch")
    empty.append(ROWS.set_column(1, "k", pa.array(range(4, 8))))
    joins_as(empty, empty.scan().to_arrow())


def test_partition_values_and_defaults_of_any_type(joins_as, refuses, empty):
    values = {
        "price": (DecimalType(20, 2), decimal.Decimal("-0.50")),
        "quality": (types.FloatType(), -1e-7),
        "at": (types.TimestamptzType(), datetime.datetime(1969, 1, 1, 1, tzinfo=datetime.UTC)),
        "local": (types.TimestampType(), datetime.datetime(2020, 1, 1, 1)),
        "time": (types.TimeType(), datetime.time(1, 2, 3)),
        "bytes": (types.BinaryType(), b"\0\t\xff"),
        "text": (StringType(), "__HIVE_DEFAULT_PARTITION__"),
    }
    table = empty.catalog.create_table("lab.any", ROWS.select(["k"]).schema)
    with table.update_schema() as schema:
        for name, (t, value) in values.items():
            schema.add_column(name, t).add_column(f"default_{name}", t, default_value=value)
    with table.update_spec() as spec:
        for name in values:
            spec.add_identity(name)
    pq.write_table(ROWS.select(["k"]).cast(table.schema().select("k").as_arrow()), "k.parquet")
    partition = Record(*(partition_record_value(field, values[field.name][1], table.schema()) for field in table.spec().fields))
    append_file(table, "k.parquet", content=DataFileContent.DATA, partition=partition, file_size_in_bytes=1)
    row = {prefix + name: value for name, (_, value) in values.items() for prefix in ("", "default_")}
    joins_as(table, pa.Table.from_pylist([{"k": k, **row} for k in range(4)], table.schema().as_arrow()))
    table.update_schema().update_column("quality", DoubleType()).commit()
    refuses(table, 'lacks the column "quality"')  # pyiceberg cannot tell its value exactly


def test_a_decimal_default_that_lacks_its_last_zeros(joins_as, empty):
    table = empty.catalog.create_table("lab.any", ROWS.select(["k"]).schema)
    table.append(ROWS.select(["k"]))
    table.update_schema().add_column("price", DecimalType(20, 2), default_value=decimal.Decimal("1.50")).commit()
    metadata = pathlib.Path(table.metadata_location.removeprefix("file://"))
    metadata.write_text(metadata.read_text().replace('"1.50"', '"1.5"'))
    rows = {"k": range(4), "price": [decimal.Decimal("1.50")] * 4}
    joins_as(table.refresh(), pa.table(rows, table.schema().as_arrow()))


CHANGES = {
    "renamed": lambda s: s.rename_column("depth", "read depth"),
    "a member renamed": lambda s: s.rename_column("call.phase", "phased"),
    "a member dropped": lambda s: s.delete_column("call.alleles"),
    "a member moved": lambda s: s.move_first("call.phase"),
    "dropped": lambda s: s.delete_column("depth"),
    "float to double": lambda s: s.update_column("quality", DoubleType()),
    "more digits": lambda s: s.update_column("price", DecimalType(30, 2)),
    "a member that no file has": lambda s: s.add_column(("call", "new"), LongType()),
    "a default": lambda s: s.add_column("new", LongType(), default_value=7),
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_a_change_that_the_files_do_not_show(joins_as, table, change):
    change(table.update_schema()).commit()
    joins_as(table, table.scan().to_arrow())


def test_integers_that_pyiceberg_stores_unsigned(joins_as, empty):
    rows = pa.table({"k": pa.array([1, 2], pa.uint32())})
    table = empty.catalog.create_table("lab.unsigned", rows.schema)
    table.append(rows)
    joins_as(table, rows.cast(table.schema().as_arrow()))


def test_a_table_with_no_files(joins_as, empty):
    joins_as(empty, ROWS[:0])


def swap(table):
    for old, new in [("depth", "spare"), ("lane", "depth"), ("spare", "lane")]:
        table.update_schema().rename_column(old, new).commit()


def add_again(table):
    table.update_schema().delete_column("depth").commit()
    table.update_schema().add_column("depth", LongType()).commit()


@pytest.mark.parametrize("change", [swap, add_again])
def test_a_name_that_passed_to_another_column(joins_as, table, change):
    """Files without field ids are read by name, and pyiceberg gives a name to the column that has it now."""
    change(table)
    joins_as(table, table.scan().to_arrow())


def delete_rows(table, path, files, rows, content=DataFileContent.POSITION_DELETES):
    pq.write_table(pa.table({"file_path": files, "pos": rows}), path)
    append_deletes(table, path, content=content)


def append_deletes(table, path, **fields):
    with pytest.MonkeyPatch.context() as patch:  # pyiceberg reads manifests of delete files, but writes none
        patch.setattr(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES)
        append_file(table, path, partition=Record(), file_size_in_bytes=1, equality_ids=[2], **fields)


def test_position_deletes_are_applied(joins_as, refuses, table):
    (first,) = table.inspect.files()["file_path"].to_pylist()
    table.append(ROWS.set_column(1, "k", pa.array(range(4, 8))))
    (second,) = set(table.inspect.files()["file_path"].to_pylist()) - {first}
    delete_rows(table, "a.parquet", [first, second, "compacted.parquet"], [0, 3, 1])
    delete_rows(table, "b.parquet", [first, first], [2, 0])
    assert sorted(table.scan().to_arrow()["k"].to_pylist()) == [1, 3, 4, 5, 6]
    joins_as(table, table.scan().to_arrow())
    delete_rows(table, "c.parquet", [first], [4])
    refuses(table, "names the row 4")
    os.remove("c.parquet")
    refuses(table, "cannot read the delete file")


@pytest.mark.parametrize(("low", "high"), [(b"z", b"a"), (b"a", b"b"), (b"file:///", b"file:///")], ids=str)
def test_a_delete_file_applies_to_the_paths_that_it_holds_whatever_its_bounds_say(joins_as, table, low, high):
    pq.write_table(pa.table({"file_path": table.inspect.files()["file_path"], "pos": [1]}), "deletes.parquet")
    bounds = {"lower_bounds": {2147483546: low}, "upper_bounds": {2147483546: high}}
    append_deletes(table, "deletes.parquet", content=DataFileContent.POSITION_DELETES, **bounds)
    joins_as(table, ROWS.take([0, 2, 3]))


def test_a_delete_file_spares_a_later_file_of_that_path_and_may_be_empty(joins_as, table):
    later = os.path.abspath("later.parquet")
    pq.write_table(ROWS.set_column(1, "k", pa.array(range(4, 8))), later, store_decimal_as_integer=True)
    delete_rows(table, "a.parquet", [later], [0])
    delete_rows(table, "b.parquet", pa.array([], pa.string()), pa.array([], pa.int64()))
    table.add_files([later])
    joins_as(table, pa.concat_tables([ROWS, pq.read_table(later).cast(ROWS.schema)]))


def test_counts_of_zero_in_manifests_hide_no_file_from_a_job_or_an_overwrite(joins_as, empty, monkeypatch):
    def without_counts(writer, real=ManifestWriterV2.to_manifest_file):
        writer._added_files = 0
        return real(writer)

    with monkeypatch.context() as patch:
        patch.setattr(DataFile, "from_args", lambda real=DataFile.from_args, **given: real(**given | {"record_count": 0}))
        patch.setattr(ManifestWriterV2, "to_manifest_file", without_counts)
        empty.append(ROWS)
    joins_as(empty, ROWS)
    lockstep.sql("SELECT * FROM t", tables={"t": ROWS[:1]}, out=empty, mode="overwrite", workers=1, no_namespaces=True)
    joins_as(empty, ROWS[:1])


def test_position_deletes_in_a_partition_that_is_nan(empty, keys, monkeypatch):
    empty.update_spec().add_identity("quality").commit()
    files, nan = [os.path.abspath(name) for name in ("a.parquet", "b.parquet")], {"partition": Record(float("nan"))}
    for file, rows in zip(files, (ROWS[:2], ROWS[2:]), strict=True):
        pq.write_table(rows.select(["k"]).cast(empty.schema().select("k").as_arrow()), file)
        append_file(empty, file, content=DataFileContent.DATA, file_size_in_bytes=1, **nan)
    pq.write_table(pa.table({"file_path": files, "pos": [0, 0]}), "deletes.parquet")
    monkeypatch.setattr(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES)
    append_file(empty, "deletes.parquet", content=DataFileContent.POSITION_DELETES, file_size_in_bytes=1, **nan)
    result = lockstep.join(empty, keys, on="k", out="out", workers=1, no_namespaces=True)
    assert sorted(result.dataset().to_table()["k"].to_pylist()) == [1, 3]


def test_a_deletion_vector_is_applied_unless_it_is_damaged(joins_as, refuses, table):
    vector = struct.pack("<IQI", 1681511377, 1, 0) + BitMap([1, 2]).serialize()
    blob = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1, "offset": 4}
    blob |= {"length": len(vector) + 8, "properties": {"referenced-data-file": table.inspect.files()["file_path"][0].as_py()}}
    footer = json.dumps({"blobs": [blob]}).encode()
    head, tail = b"PFA1" + struct.pack(">I", len(vector)), struct.pack(">I", zlib.crc32(vector))
    tail += b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
    pathlib.Path("a.puffin").write_bytes(head + vector + tail)
    append_deletes(table, "a.puffin", content=DataFileContent.POSITION_DELETES, file_format=FileFormat.PUFFIN)
    joins_as(table, ROWS.take([0, 3]))
    pathlib.Path("a.puffin").write_bytes(head + vector[:-2] + b"\3\0" + tail)
    refuses(table, "checksum")


def test_equality_deletes_are_refused(refuses, empty):
    empty.append(ROWS)
    delete_rows(empty, "deletes.parquet", empty.inspect.files()["file_path"], [0], DataFileContent.EQUALITY_DELETES)
    refuses(empty, "equality deletes.*rewrite_data_files")


def test_a_scan_is_refused_and_its_filter_can_be_given_apart(table, keys, refuses):
    refuses(table.scan(row_filter="batch = '12'"), "left_where")
    result = lockstep.join(table, keys, on="k", out="out", left_where="batch = '12'", workers=2, no_namespaces=True)
    lockstep.verify(table, keys, on="k", out="out", left_where="batch = '12'")
    assert result.rows == 2


def test_a_table_whose_manifests_are_gone_is_refused(table, refuses):
    os.remove(table.current_snapshot().manifest_list.removeprefix("file://"))
    refuses(table, "cannot be listed")


@pytest.mark.parametrize("numbered", [["depth", "lane"], ROWS.column_names], ids=["two columns", "all but the nested fields"])
def test_a_file_with_only_some_field_ids_is_read_by_the_name_mapping(joins_as, empty, numbered):
    ids = {field.name: field.field_id for field in empty.schema().fields}
    ids |= {"depth": ids["lane"], "lane": ids["depth"]}
    fields = [f.with_metadata({"PARQUET:field_id": str(ids[f.name])}) if f.name in numbered else f for f in ROWS.schema]
    pq.write_table(ROWS.cast(pa.schema(fields)), "added.parquet", store_decimal_as_integer=True)
    empty.add_files([os.path.abspath("added.parquet")])
    joins_as(empty, empty.scan().to_arrow())
