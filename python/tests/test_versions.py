"""A job reads one version of a table, and replaces only that."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.dataset
import pytest
import test_delta
import test_iceberg
from deltalake import DeltaTable, write_deltalake
from lakes import Delta, Iceberg
from pyiceberg.manifest import DataFileContent
from pyiceberg.table import DataScan

import lockstep
from lockstep._formats import _delta, _iceberg, _table_list

ROWS, OTHER = pa.table({"k": [1, 2, 3]}), pa.table({"k": [-1]})
both = pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])


def write(rows, out, **how):
    return lockstep.sql("SELECT * FROM t", tables={"t": rows}, out=out, workers=1, no_namespaces=True, **how)


def held(lake):
    return sorted(lake.read()["k"].to_pylist())


def updater(table):
    return table.update_incremental if isinstance(table, DeltaTable) else table.refresh


def delete_second_row(lake, file):
    if isinstance(lake, Iceberg):
        return test_iceberg.delete_rows(lake.load(), "deletes.parquet", [f"file://{file}"], [1])
    Path("t").symlink_to("delta")
    add = {"path": file.partition("/delta/")[2], "size": Path(file).stat().st_size, "stats": '{"numRecords":3}'}
    test_delta.delete_rows(add | {"partitionValues": {}, "modificationTime": 0, "dataChange": True}, [1])


@both
def test_an_object_that_is_updated_while_it_is_listed_hides_no_commit(lake, monkeypatch):
    lake.create(ROWS.schema)
    lake.append(ROWS)
    table, lines = lake.load(), _table_list.lines
    lake.append(OTHER)
    monkeypatch.setattr(_table_list, "lines", lambda *given: (updater(table)(), lines(*given))[1])
    with pytest.raises(lockstep.Failed, match="has changed since"):
        write(table, table, mode="overwrite")
    assert held(lake) == [-1, 1, 2, 3]


@both
def test_columns_and_files_are_of_one_version(lake, monkeypatch):
    lake.create(ROWS.schema)
    lake.append(ROWS)
    table = lake.load()
    if isinstance(lake, Delta):
        write_deltalake("delta", pa.table({"j": [7]}), mode="overwrite", schema_mode="overwrite")
        module, step = _delta, "_field"
    else:
        lake.load().update_schema().rename_column("k", "j").commit()
        module, step = _iceberg, "_partition"
    real = getattr(module, step)
    monkeypatch.setattr(module, step, lambda *given: (updater(table)(), real(*given))[1])
    assert write(table, "out").dataset().to_table().to_pydict() == ROWS.to_pydict()


def test_a_catalog_that_plans_scans_is_asked_for_the_loaded_snapshot(monkeypatch):
    lake = Iceberg()
    empty = lake.create(ROWS.schema)
    lake.append(ROWS)
    table = lake.load()
    lake.append(OTHER)
    monkeypatch.setattr(DataScan, "_should_use_server_side_planning", lambda _: True)
    monkeypatch.setattr(
        DataScan, "_plan_files_server_side", lambda scan: lake.load().scan(snapshot_id=scan.snapshot_id)._plan_files_local()
    )
    assert (write(empty, "none").rows, write(table, "some").rows) == (0, 3)


@both
def test_a_list_does_not_undo_a_delete_that_left_its_files(lake):
    lake.create(ROWS.schema, **{"delta.enableDeletionVectors": "true"})
    write(OTHER, lake.load(), txn="whole")
    (file,) = write(ROWS, lake.load(), txn="cut").files()
    listed = [file, *write(OTHER, lake.load(), txn="whole").files()]
    delete_second_row(lake, file)
    assert write(OTHER, lake.load(), txn="whole").files() == listed[1:]
    with pytest.raises(lockstep.Error, match="read the table itself"):
        write(ROWS, lake.load(), txn="cut").dataset()
    for stale in listed, pyarrow.dataset.dataset(listed):
        with pytest.raises(lockstep.Refused, match="give the table itself"):
            write(stale, lake.load(), mode="overwrite")
    write(lake.load(), lake.load(), mode="overwrite")
    assert held(lake) == [-1, 1, 3]


def test_an_equality_delete_counts_only_for_older_files():
    lake = Iceberg()
    listed = write(ROWS, lake.create(ROWS.schema), txn="older").files()
    test_iceberg.delete_rows(lake.load(), "deletes.parquet", listed, [0], DataFileContent.EQUALITY_DELETES)
    with pytest.raises(lockstep.Refused, match="give the table itself"):
        write(listed, lake.load(), mode="overwrite")
    with pytest.raises(lockstep.Error, match="read the table itself"):
        write(ROWS, lake.load(), txn="older").files()
    assert write(OTHER, lake.load()).dataset().count_rows() == 1


@pytest.mark.parametrize("ahead", ["delta", "backup"])
def test_a_delta_table_is_overwritten_from_its_copy(ahead):
    write_deltalake("delta", ROWS)
    shutil.copytree("delta", "backup")
    write_deltalake(ahead, OTHER, mode="append")
    write(DeltaTable("backup"), DeltaTable("delta"), mode="overwrite")
    assert held(Delta()) == [-1] * (ahead == "backup") + [1, 2, 3]


def test_another_way_to_a_delta_tables_log_is_no_copy():
    write_deltalake("delta", ROWS)
    shutil.copytree("delta", "mount", ignore=shutil.ignore_patterns("_delta_log"))
    Path("mount/_delta_log").symlink_to("../delta/_delta_log")
    stale = DeltaTable("mount")
    Delta().append(OTHER)
    with pytest.raises(lockstep.Failed, match="has changed since"):
        write(stale, DeltaTable("delta"), mode="overwrite")
