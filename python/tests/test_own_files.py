"""An overwrite takes a table's own rows only from the table itself."""

import contextlib
import glob
import json
import os
import threading
from pathlib import Path

import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from lakes import Delta, Iceberg, by_k
from pyiceberg.types import LongType

import lockstep

SMALL = {"workers": 1, "no_namespaces": True}
ROWS = pa.table({"k": [1, 2, 3, 4], "site": ["Rome", "New York", None, "a+b"]})
OTHER = pa.table({"k": [5], "site": ["Oslo"]})
both = pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])


def copy(table, out, **keywords):
    return lockstep.sql("SELECT * FROM t", tables={"t": table}, out=out, **SMALL, **keywords)


def refuses(lake, table, mode="overwrite"):
    version, jobs = lake.version(), glob.glob("**/lockstep-*", recursive=True)
    with pytest.raises(lockstep.Refused, match="belongs to the .* give the table itself"):
        copy(table, lake.load(), mode=mode)
    assert (lake.version(), glob.glob("**/lockstep-*", recursive=True)) == (version, jobs)


def links(files):
    os.mkdir("links")
    for number, file in enumerate(files):
        os.symlink(file, f"links/{number}.parquet")
    return "links"


def list_file(files):
    Path("list").write_text("".join(f" {os.path.relpath(file)}\r\n" for file in files))
    return "@list"


def pipe(files):
    os.mkfifo("pipe")
    threading.Thread(target=Path("pipe").write_text, args=["\n".join(files)], daemon=True).start()
    return "@pipe"


NAMINGS = {
    "list": list,
    "iterator": iter,
    "one file": min,
    "one Path": lambda files: Path(min(files)),
    "URL": lambda files: f"file://{min(files)}",
    "glob": lambda files: f"{os.path.dirname(min(files))}/*.parquet",
    "dataset": pyarrow.dataset.dataset,
    "list file": list_file,
    "pipe": pipe,
    "directory of links": links,
    "glob of links": lambda files: f"{links(files)}/*.parquet",
    "list of links": lambda files: glob.glob(f"{links(files)}/*"),
}


@both
@pytest.mark.parametrize("naming", NAMINGS)
@pytest.mark.parametrize("are_live", [True, False])
def test_a_tables_files_are_refused_before_the_job_however_they_are_named(lake, naming, are_live):
    lake.create(ROWS.schema)
    lake.append(ROWS)
    files = lake.files()
    if not are_live:
        lake.load().delete()
        lake.append(OTHER)
    refuses(lake, NAMINGS[naming](files))


@both
@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_they_are_refused_beside_the_table_itself_and_in_a_dry_run(lake, mode):
    lake.create(ROWS.schema, ["site"])
    lake.append(ROWS)
    for call in lockstep.join, lockstep.dry_run:
        with pytest.raises(lockstep.Refused, match="give the table itself"):
            call(lake.load(), lake.files()[:1], on="k", how="anti", out=lake.load(), mode=mode, **SMALL)
    copy(lake.load(), lake.load(), mode=mode)
    assert by_k(lake.read()) == by_k(ROWS)


@both
def test_they_may_be_appended(lake):
    lake.create(ROWS.schema)
    lake.append(OTHER)
    copy(lake.files(), lake.load(), mode="append")
    assert by_k(lake.read()) == 2 * by_k(OTHER)


def test_a_commits_rows_in_memory_count_as_its_files():
    lake, rows = Iceberg(), pa.table({"k": [1, 2], "info.dp": [10, 20]})
    dataset = copy(rows, lake.create(rows.schema)).dataset()
    lake.load().delete("k = 2")
    refuses(lake, dataset)
    refuses(lake, dataset.filter(pyarrow.dataset.field("k") > 0))


@pytest.fixture
def importer():
    os.mkdir("source")
    pq.write_table(ROWS, "source/a.parquet")
    Iceberg().create(ROWS.schema).add_files([os.path.abspath("source/a.parquet")])
    return Iceberg()


@pytest.mark.parametrize("source", ["source/a.parquet", "source", "s*/{a,b}.parquet", ["source/a.parquet"]], ids=str)
def test_a_table_is_remade_from_files_that_it_has_imported_once_it_is_emptied(importer, source):
    refuses(importer, source)
    importer.load().delete()
    for _ in range(2):
        copy(source, importer.load(), mode="overwrite")
        assert by_k(importer.read()) == by_k(ROWS)


LEAVINGS = {
    "replaced": lambda lake: lake.load().overwrite(OTHER),
    "replaced, and the import has expired": lambda lake: (copy_own(lake), lake.forget_history()),
    "emptied, and filled by another job": lambda lake: (lake.load().delete(), copy(OTHER, lake.load(), mode="overwrite")),
    "rewritten by a job": lambda lake: copy_own(lake),
}


def copy_own(lake):
    copy(lake.load(), lake.load(), mode="overwrite")


@pytest.mark.parametrize("leaving", LEAVINGS)
def test_an_old_list_of_imported_files_replaces_no_later_commit(importer, leaving):
    old_list = importer.files()
    LEAVINGS[leaving](importer)
    refuses(importer, old_list)
    refuses(importer, "source", mode="replace-partitions")


def test_a_file_whose_import_was_rolled_back_replaces_no_later_commit(importer):
    before = importer.version()
    pq.write_table(OTHER, "b.parquet")
    importer.load().add_files([os.path.abspath("b.parquet")])
    importer.restore(before)
    refuses(importer, "b.parquet")


def test_a_file_that_is_imported_after_a_remaking_is_the_tables_again(importer):
    importer.load().delete()
    copy("source", importer.load(), mode="overwrite")
    importer.load().add_files([os.path.abspath("source/a.parquet")])
    importer.load().overwrite(OTHER)
    refuses(importer, "source")


def test_the_files_that_a_shallow_clone_began_with_are_its_own_until_it_is_remade():
    write_deltalake("origin", ROWS)
    (file,) = glob.glob(os.path.abspath("origin/*.parquet"))
    log, name = "_delta_log/00000000000000000000.json", os.path.basename(file)
    os.makedirs("delta/_delta_log")
    Path("delta", log).write_text(Path("origin", log).read_text().replace(name, f"file://{file}"))
    removal = {"remove": {"path": f"file://{file}", "dataChange": True, "deletionTimestamp": 1}}
    Path("delta", log.replace("0.json", "1.json")).write_text(json.dumps(removal))
    Delta().append(OTHER)
    refuses(Delta(), [file])
    Delta().load().delete()
    for _ in range(2):
        copy([file], Delta().load(), mode="overwrite")
        assert by_k(Delta().read()) == by_k(ROWS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_list_of_imported_files_that_the_table_has_forgotten_replaces_no_later_commit(importer):
    """It does, since nothing tells the files from any others outside the table. The history still has that commit."""
    old_list = importer.files()
    importer.load().overwrite(OTHER)
    importer.forget_history()
    replaced = importer.version()
    with contextlib.suppress(lockstep.Refused):
        copy(old_list, importer.load(), mode="overwrite")
    left = by_k(importer.read())
    if left != by_k(OTHER):
        importer.restore(replaced)
        if (left, by_k(importer.read())) != (by_k(ROWS), by_k(OTHER)):
            pytest.fail("this is worse than the known issue")
    assert left == by_k(OTHER)


@pytest.mark.parametrize("source", ["delta/_staging/tonight.parquet", "delta/.staging/tonight.parquet", "delta2"])
def test_a_hidden_folder_in_a_tables_directory_and_one_beside_it_are_the_users(source):
    write_deltalake("delta", OTHER)
    for folder in "delta/_staging", "delta/.staging", "delta2":
        os.mkdir(folder)
        pq.write_table(ROWS, f"{folder}/tonight.parquet")
    copy(source, "delta", mode="overwrite")
    assert by_k(Delta().read()) == by_k(ROWS)


def test_another_table_in_its_directory_may_be_given_by_its_path():
    write_deltalake("delta", OTHER)
    write_deltalake("delta/next", ROWS)
    copy("delta/next", "delta", mode="overwrite")
    assert by_k(Delta().read()) == by_k(ROWS)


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
    assert by_k(copy(lake.files(), "out").dataset().to_table()) == by_k(ROWS)
