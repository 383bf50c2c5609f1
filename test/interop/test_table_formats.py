"""Delta and Iceberg: the directory is refused, and doing what the refusal says gives the table."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import LongType, StringType

ROWS = pa.table({
    "k": range(6),
    "depth": pa.array(range(6), pa.int32()),
    "at": pa.array([datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)] * 6, pa.timestamp("us", "UTC")),
    "site": ["a b", "a b", "x/%41", "x/%41", None, None],
})
LATER = pa.table({"k": [7], "depth": pa.array([1], pa.int32()), "at": ROWS["at"][:1], "site": ["new"], "added": ["yes"]})


def assert_same(files, want):
    got = pq.read_table(files, partitioning=None)
    assert sorted(got.column_names) == sorted(want.column_names)
    assert got.sort_by("k").to_pylist() == want.sort_by("k").to_pylist()


def assert_refused(lockstep, keys, name, root, subdirectory):
    for url in (root, root.parent, subdirectory, f"{root}/**/*.parquet", f"{subdirectory}/*.parquet"):
        lockstep.refuses(url, keys, name, "@FILE")


def test_delta(lockstep, table, keys):
    root = table / "delta"
    write_deltalake(root, ROWS, partition_by=["site"])
    DeltaTable(root).delete("k = 2")
    write_deltalake(root, LATER, mode="append", schema_mode="merge")
    delta = DeltaTable(root)
    delta.create_checkpoint()
    assert_refused(lockstep, keys, "Delta", root, root / "site=new")
    # The name of a file's directory is its partition value, in the form that a list takes.
    lines = [f"{path}\t{path.split('/')[-2]}" for path in delta.file_uris()]
    assert_same(lockstep.join(lockstep.listed(lines), keys), delta.to_pyarrow_table())


@pytest.fixture
def iceberg(table, tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{table}")
    catalog.create_namespace("lab")
    created = catalog.create_table("lab.calls", ROWS.schema)
    with created.update_spec() as spec:
        spec.add_identity("site").add_field("k", BucketTransform(2))
    created.append(ROWS)
    return created


def live_files(lockstep, iceberg):
    columns = "\t".join(["#columns", *iceberg.schema().as_arrow().names])
    return lockstep.listed([columns, *(task.file.file_path for task in iceberg.scan().plan_files())])


def test_iceberg(lockstep, table, keys, iceberg):
    iceberg.delete("k = 2")
    with iceberg.update_schema() as schema:
        schema.add_column("added", StringType()).update_column("depth", LongType())
    iceberg.append(LATER.set_column(1, "depth", pa.array([2**40])))
    root = table / "lab" / "calls"
    assert_refused(lockstep, keys, "Iceberg", root, next((root / "data" / "site=new").iterdir()))
    assert_same(lockstep.join(live_files(lockstep, iceberg), keys), iceberg.scan().to_arrow())


def test_a_renamed_iceberg_column_is_refused(lockstep, keys, iceberg):
    with iceberg.update_schema() as schema:
        schema.rename_column("depth", "coverage")
    iceberg.append(ROWS.rename_columns({"depth": "coverage"}))
    lockstep.refuses(live_files(lockstep, iceberg), keys, '"depth"', '"coverage"', "renamed")
