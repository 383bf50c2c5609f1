"""An overwrite from a table's own files may read just those columns to which they give the table's values."""

import os

import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from lakes import Delta, Iceberg
from pyiceberg.types import LongType

import lockstep

OVERWRITE = {"mode": "overwrite", "workers": 1, "no_namespaces": True}
ROWS = pa.table({"k": [1, 2], "dp": [10, 20]})


def overwrite(out, files, query="SELECT * FROM t"):
    return lockstep.sql(query, tables={"t": files}, out=out, **OVERWRITE)


def test_a_partition_column_that_the_files_lack_is_no_filter_and_no_key():
    lake = Delta()
    lake.create(ROWS.schema, ["dp"])
    lake.append(ROWS)
    files, query = pyarrow.dataset.dataset(lake.files(), ROWS.schema), "SELECT * FROM t WHERE dp <> 20"
    with pytest.raises(lockstep.Refused, match="without its partition column 'dp'"):
        overwrite(lake.load(), files, query)
    with pytest.raises(lockstep.Refused, match="without its partition column 'dp'"):
        lockstep.join(files, ROWS, on="dp", how="semi", out=lake.load(), **OVERWRITE)
    overwrite(lake.load(), pyarrow.dataset.dataset(lake.files(), ROWS.schema, partitioning="hive"), query)
    assert lake.read().to_pylist() == [{"k": 1, "dp": 10}]


@pytest.mark.parametrize(("old", "new"), [("dp", "DP"), ("m.value.dp", "m.value.dp")])
def test_a_name_that_has_moved_is_known_in_a_map_and_in_another_case(old, new):
    lake = Iceberg()
    rows = pa.table({"dp": [1], "m": pa.array([[("x", {"dp": 2})]], pa.map_(pa.string(), pa.struct([("dp", pa.int64())])))})
    lake.create(rows.schema).append(rows)
    overwrite(lake.load(), lake.files())
    lake.load().update_schema().rename_column(old, "old").commit()
    lake.load().update_schema().add_column(tuple(new.split(".")), LongType()).commit()
    with pytest.raises(lockstep.Refused, match=f"whose '{old}' is another column"):
        overwrite(lake.load(), lake.files())


def test_a_renamed_column_of_imported_files_is_not_made_null():
    lake, rows = Iceberg(), ROWS.append_column("s", pa.array([[{"a": 1}], None]))
    pq.write_table(rows, "imported.parquet")
    lake.create(rows.schema).add_files([os.path.abspath("imported.parquet")])
    assert lockstep.dry_run_sql("SELECT * FROM t", tables={"t": lake.files()}, out=lake.load(), **OVERWRITE)
    lake.load().update_schema().rename_column("dp", "depth").commit()
    lake.load().append(pa.table({"k": [3], "depth": [30]}))
    with pytest.raises(lockstep.Refused, match="whose 'dp' is another column now, 'depth'"):
        overwrite(lake.load(), lake.files(), "SELECT k, depth FROM t")


def test_a_name_that_has_moved_does_not_matter_to_a_job_that_leaves_it_unread():
    lake, new = Iceberg(), pa.table({"k": [1, 2], "dp": [7, 8]})
    lake.create(ROWS.schema).append(ROWS)
    lake.load().update_schema().delete_column("dp").commit()
    lake.load().update_schema().add_column("dp", LongType()).commit()
    lockstep.join(lake.files(), new, on="k", left_columns=["k"], out=lake.load(), **OVERWRITE)
    assert lake.read().sort_by("k").to_pylist() == new.to_pylist()


@pytest.mark.parametrize("is_list", [False, True])
def test_an_overwrite_needs_no_manifest_of_an_old_snapshot(is_list):
    lake = Iceberg()
    lake.create(ROWS.schema).append(ROWS[:1])
    old = lake.load().current_snapshot()
    lake.load().overwrite(ROWS[1:])
    os.remove((old.manifest_list if is_list else old.manifests(lake.load().io)[0].manifest_path).removeprefix("file://"))
    pq.write_table(ROWS, "tonight.parquet")
    overwrite(lake.load(), "tonight.parquet")
    assert lake.read().sort_by("k").to_pylist() == ROWS.to_pylist()


def test_a_file_in_a_hidden_folder_of_a_table_is_none_of_its_dead_ones():
    write_deltalake("t", ROWS[:1])
    os.mkdir("t/_staging")
    pq.write_table(ROWS, "t/_staging/tonight.parquet")
    overwrite("t", "t/_staging/tonight.parquet")
    assert DeltaTable("t").to_pyarrow_table().sort_by("k").to_pylist() == ROWS.to_pylist()
