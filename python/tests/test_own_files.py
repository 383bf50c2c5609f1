"""A table's own files, or an older object for it, give its rows whole or not at all."""

from pathlib import Path

import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from lakes import Delta, Iceberg
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType

import lockstep

SMALL = {"workers": 1, "no_namespaces": True}
ROWS = pa.table({"k": [1, 2, 3, 4], "site": ["Rome", "New York", None, "a+b"]})


def copy(table, out, **keywords):
    return lockstep.sql("SELECT * FROM t", tables={"t": table}, out=out, **SMALL, **keywords)


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_files_that_lack_their_partition_column_do_not_replace_their_table(mode):
    lake = Delta()
    lake.create(ROWS.schema, ["site"])
    lake.append(ROWS.take([0, 2]))
    with pytest.raises(lockstep.Failed, match="without its partition column 'site'"):
        copy(pyarrow.dataset.dataset(lake.files()), lake.load(), mode=mode)
    copy(lake.files(), lake.load(), mode=mode)
    assert sorted(lake.read().to_pylist(), key=str) == ROWS.take([0, 2]).to_pylist()


def test_an_iceberg_table_is_not_overwritten_by_names_that_have_moved():
    lake, rows = Iceberg(), pa.table({"k": [1], "score": [10]})
    lake.create(rows.schema).append(rows)
    stale = lake.load()
    lake.load().update_schema().add_column("note", LongType()).commit()
    copy(stale, stale, mode="overwrite")
    stale = lake.load()
    lake.load().update_schema().rename_column("score", "old").commit()
    lake.load().update_schema().add_column("score", LongType()).commit()
    with pytest.raises(lockstep.Failed, match="has changed since"):
        copy(stale, stale, mode="overwrite")
    assert lake.read().to_pylist() == [{"k": 1, "old": 10, "note": None, "score": None}]


def test_a_list_of_iceberg_files_may_have_a_space_or_a_null_in_a_partition():
    lake = Iceberg()
    lake.create(ROWS.schema, ["site"]).append(ROWS)
    assert copy(lake.files(), "out").dataset().to_table().sort_by("k").to_pylist() == ROWS.to_pylist()


def test_new_rows_do_not_hide_that_the_old_have_lost_their_partition():
    lake = Delta()
    lake.create(ROWS.schema, ["site"])
    lake.append(ROWS[:1])
    with pytest.raises(lockstep.Failed, match="without its partition column 'site'"):
        lockstep.join(
            pyarrow.dataset.dataset(lake.files()), ROWS[1:2], on="k", how="full", out=lake.load(), mode="overwrite", **SMALL
        )
    tables = {"old": lake.files(), "new": ROWS[1:]}
    lockstep.sql("SELECT * FROM old UNION ALL SELECT * FROM new", tables=tables, out=lake.load(), mode="overwrite", **SMALL)
    assert sorted(lake.read().to_pylist(), key=str) == ROWS.to_pylist()


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_imported_files_that_lack_their_partition_column_do_not_replace_their_iceberg_table(mode):
    lake, path = Iceberg(), Path("hive.parquet").absolute()
    pq.write_table(ROWS[:1].drop_columns("site"), path)
    table = lake.create(ROWS.schema, ["site"])
    file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=Record("Rome"),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    file.spec_id = table.spec().spec_id
    with table.transaction() as change:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with change.update_snapshot().fast_append() as append:
            append.append_data_file(file)
    with pytest.raises(lockstep.Failed, match="without its partition column 'site'"):
        copy(pyarrow.dataset.dataset(lake.files()), lake.load(), mode=mode)
    copy(lake.load(), lake.load(), mode=mode)
    assert lake.read().to_pylist() == ROWS[:1].to_pylist()


@pytest.mark.parametrize("name", ["score", "s.score"])
def test_an_iceberg_table_is_not_overwritten_from_files_whose_names_have_moved(name):
    lake, rows = Iceberg(), pa.table({"score": [10], "s": [{"score": 20}]})
    lake.create(rows.schema).append(rows)
    lake.load().update_schema().rename_column(name, "old").commit()
    lake.load().update_schema().add_column(tuple(name.split(".")), LongType()).commit()
    with pytest.raises(lockstep.Refused, match=f"whose '{name}' is another column"):
        copy(lake.files(), lake.load(), mode="overwrite")
