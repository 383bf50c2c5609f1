"""A call that says nothing about a txn doubles no rows, and an overwrite drops no commit that its caller has not seen."""

import datetime
import decimal
import gzip
import os
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from lakes import Delta, Iceberg
from pyiceberg.io.pyarrow import _dataframe_to_data_files
from test_txn import at_the_commit  # noqa: F401
from test_versions import delete_second_row

import lockstep
from lockstep._client import _retries
from lockstep._formats import _iceberg_target
from lockstep._formats._target import Conflict

ROWS = pa.table({"k": [1, 2], "night": ["a", "a"]})
OTHER = pa.table({"k": [-1], "night": ["b"]})


@pytest.fixture(params=[Delta, Iceberg])
def lake(request):
    request.param().create(ROWS.schema, ["night"], **{"delta.enableDeletionVectors": "false"})
    return request.param()


def write(out, rows=ROWS, query="FROM t", **how):
    return lockstep.sql(query, tables={"t": rows}, out=out, no_namespaces=True, **{"workers": 1} | how)


def held(lake):
    return sorted(lake.read()["k"].to_pylist())


def compact(lake):
    """Moves the rows to another file."""
    lake.append(pa.table({"k": [0], "night": ["a"]}))
    if isinstance(lake, Delta):
        lake.load().optimize.compact()
        return
    table = lake.load()
    rows, old = table.scan().to_arrow(), [task.file for task in table.scan().plan_files()]
    with table.transaction() as transaction, transaction.update_snapshot().overwrite() as snapshot:
        for file in old:
            snapshot.delete_data_file(file)
        for file in _dataframe_to_data_files(table.metadata, rows, table.io):
            snapshot.append_data_file(file)


@pytest.mark.parametrize("source", [ROWS, "t.parquet"], ids=["in memory", "file"])
def test_a_retry_is_refused_and_its_advice_works(lake, source):
    pq.write_table(ROWS, "t.parquet")
    write(lake.load(), source)
    with pytest.raises(lockstep.Refused, match="give a new txn"):
        write(lake.load(), source, workers=2)
    assert held(lake) == [1, 2]
    write(lake.load(), source, txn="again")
    assert held(lake) == [1, 1, 2, 2]


@pytest.mark.parametrize("hashed", [1 << 20, 256], ids=["whole", "by its ends"])
def test_a_retry_is_known_though_it_writes_its_input_again(lake, monkeypatch, hashed):
    monkeypatch.setattr(_retries, "HASHED_BYTES", hashed)

    def call(first, last, when):
        Path("t.csv").write_text("k,night\n" + f"{first},a\n" + "0,a\n" * 1000 + f"{last},a\n")
        os.utime("t.csv", (when, when))
        write(lake.load(), "t.csv", "FROM t WHERE k > 0")

    call(1, 2, when=1)
    with pytest.raises(lockstep.Refused, match="still has them"):
        call(1, 2, when=2)
    call(1, 3, when=2)
    call(4, 3, when=2)
    assert held(lake) == [1, 1, 2, 3, 3, 4]


def test_a_retry_is_known_though_gzip_notes_another_time(lake):
    def call(when):
        Path("t.csv.gz").write_bytes(gzip.compress(b"k,night\n1,a\n2,a\n", mtime=when))
        write(lake.load(), "t.csv.gz")

    call(when=1)
    with pytest.raises(lockstep.Refused, match="still has them"):
        call(when=2)
    assert held(lake) == [1, 2]


def test_a_retry_is_known_though_its_inputs_get_other_temporary_names(lake):
    def call(kept, other, label="/tmprss2_erg"):
        with tempfile.TemporaryDirectory(dir=".") as t, tempfile.TemporaryDirectory(dir=".") as u:
            pq.write_table(kept, f"{t}/rows.parquet")
            pq.write_table(other, f"{u}/rows.parquet")
            query = f"SELECT k, '{label}'[-3:] AS night FROM t WHERE k NOT IN (SELECT k FROM u)"
            lockstep.sql(query, tables={"t": t, "u": u}, out=lake.load(), workers=1, no_namespaces=True)

    call(ROWS, OTHER)
    with pytest.raises(lockstep.Refused, match="still has them"):
        call(ROWS, OTHER)
    call(OTHER, ROWS)
    call(OTHER, ROWS, "/tmprss2_etv")
    assert held(lake) == [-1, -1, 1, 2]


def test_a_retry_is_known_though_temporary_files_in_its_folder_sort_another_way(lake):
    def call(*names):
        with tempfile.TemporaryDirectory(dir=".") as t:
            for row, name in enumerate(names):
                pq.write_table(ROWS.slice(row, 1), f"{t}/tmp{name * 8}.parquet")
            write(lake.load(), t)

    call("a", "b")
    with pytest.raises(lockstep.Refused, match="still has them"):
        call("d", "c")


def test_an_input_that_is_replaced_after_the_job_is_not_taken_for_the_jobs(lake, monkeypatch):
    pq.write_table(ROWS, "t.parquet")
    describe, later = _retries.describe_job, pa.table({"k": [-1], "night": ["a"]})  # An empty partition would end the doubt.
    with monkeypatch.context() as late:
        late.setattr(_retries, "describe_job", lambda *job, **how: pq.write_table(later, "t.parquet") or describe(*job, **how))
        write(lake.load(), "t.parquet")
    write(lake.load(), "t.parquet")
    assert held(lake) == [-1, 1, 2]


@pytest.mark.parametrize("folder", ["log", "log-copy"])
@pytest.mark.parametrize("harm", ["lost", "cut", "changed"])
def test_a_harmed_log_entry_hides_no_retry(monkeypatch, folder, harm):
    lake, describe = Delta(), _retries.describe_job
    lake.create(ROWS.schema)
    pq.write_table(ROWS, "t.parquet")

    def after_harm(location, job, **how):
        entry = Path(location, "_lockstep", job, folder, "00000001.json")
        data = entry.read_bytes()
        entry.unlink()
        if harm != "lost":
            entry.write_bytes(data[:100] if harm == "cut" else data.replace(b"t.parquet", b"u.parquet"))
        return describe(location, job, **how)

    with monkeypatch.context() as harming:
        harming.setattr(_retries, "describe_job", after_harm)
        with pytest.raises(lockstep.Failed, match="nothing was committed") if harm == "changed" else nullcontext():
            write(lake.load(), "t.parquet")
    with nullcontext() if harm == "changed" else pytest.raises(lockstep.Refused, match="still has them"):
        write(lake.load(), "t.parquet")
    assert held(lake) == [1, 2]


def overwrite(lake, rows):
    """Is another writer's."""
    write_deltalake(lake.load(), rows, mode="overwrite") if isinstance(lake, Delta) else lake.load().overwrite(rows)


@pytest.mark.parametrize("history", ["kept", "cleared"])
def test_a_retry_is_known_after_another_writer_has_written_its_rows_again(lake, history):
    lake.append(ROWS)
    write(lake.load())
    overwrite(lake, lake.read())
    if history == "cleared":
        lake.forget_history()
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load())
    assert held(lake) == [1, 1, 2, 2]


@pytest.mark.filterwarnings("ignore:Delete operation")
@pytest.mark.parametrize("seed", [[1, 2], [2, 3], [7]], ids=str)
def test_a_script_that_resets_the_table_and_appends_may_run_again(lake, seed):
    for _ in range(2):
        overwrite(lake, pa.table({"k": seed, "night": ["a"] * len(seed)}))
        write(lake.load())
    assert held(lake) == sorted([*seed, 1, 2])


@pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])
def test_rows_are_looked_for_whatever_their_types(lake):
    columns = {
        "k": [1, 2],
        "text": ["x", None],
        "score": [float("nan"), 0.1],
        "when": pa.array([0, 1], pa.timestamp("us", "UTC")),
        "day": [datetime.date(1, 1, 1), None],
        "price": [decimal.Decimal("1.10"), None],
        "flag": [True, False],
        "raw": [b"\xff", b""],
        "list": [[1], None],
    }
    rows = pa.table(columns)
    lake.create(rows.schema)
    write(lake.load(), rows)
    overwrite(lake, rows.set_column(0, "k", [[3, 4]]))
    write(lake.load(), rows)
    overwrite(lake, lake.read())
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load(), rows)
    assert held(lake) == [1, 2, 3, 4]


@pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])
def test_rows_that_cannot_be_compared_are_not_taken_for_gone(lake):
    rows = pa.table({"list": [[1], [2]], "struct": [{"k": 1}, {"k": 2}]})
    lake.create(rows.schema)
    write(lake.load(), rows)
    overwrite(lake, lake.read())
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load(), rows)
    assert len(lake.read()) == 2


def test_rows_are_looked_for_under_the_names_that_another_writer_stores():
    lake, rows = Iceberg(), pa.table({"k": [1, 2], "sample id": ["a", "b"]})  # pyiceberg stores sample_x20id.
    lake.create(rows.schema)
    write(lake.load(), rows)
    overwrite(lake, rows.set_column(1, "sample id", [["c", "d"]]))
    write(lake.load(), rows)
    overwrite(lake, lake.read())
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load(), rows)
    assert held(lake) == [1, 1, 2, 2]


def test_a_retry_is_known_after_a_compaction_and_without_the_history(lake):
    write(lake.load())
    compact(lake)
    for forget in (lambda: None), lake.forget_history:
        forget()
        with pytest.raises(lockstep.Refused, match="has appended these rows"):
            write(lake.load())
    assert held(lake) == [0, 1, 2]


def test_other_rows_arguments_inputs_and_runs_are_no_retry(lake):
    write(lake.load())
    write(lake.load(), OTHER)
    write(lake.load(), query="FROM t WHERE k = 1")
    write(lake.load(), run_id="tomorrow")
    for rows in ROWS[:1], ROWS[1:]:
        pq.write_table(rows, "tonight.parquet")
        write(lake.load(), "tonight.parquet")
    assert held(lake) == [-1, 1, 1, 1, 1, 2, 2, 2]


@pytest.mark.parametrize("how", ["delete", "rollback", "overwrite", "replace-partitions", "compact and overwrite"])
def test_rows_that_are_gone_may_be_appended_again(lake, how):
    lake.append(OTHER)
    before = lake.version()
    write(lake.load())
    if how == "delete":
        lake.load().delete("night = 'a'")
    elif how == "rollback":
        lake.restore(before)
    elif how == "replace-partitions":
        write(lake.load(), pa.table({"k": [-2], "night": ["a"]}), mode=how)
    else:
        if how != "overwrite":
            compact(lake)
        write(lake.load(), OTHER, mode="overwrite")
    write(lake.load())
    assert [k for k in held(lake) if k > 0] == [1, 2]


@pytest.mark.parametrize("first", ["compaction", "delete of another row"])
def test_a_night_that_was_deleted_may_be_appended_again_whatever_came_before(lake, first):
    lake.append(pa.table({"k": [-1, -2], "night": ["a" if first != "compaction" else "b"] * 2}))
    write(lake.load())
    compact(lake) if first == "compaction" else lake.load().delete("k = -2")
    lake.load().delete("night = 'a'" if first == "compaction" else "k > 0")
    write(lake.load())
    assert [k for k in held(lake) if k > 0] == [1, 2]


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_a_retry_is_known_after_the_table_was_rewritten_from_itself(lake, mode):
    write(lake.load())
    write(lake.load(), lake.load(), mode=mode)
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load())


@pytest.mark.parametrize("how", ["update", "overwrite"])
def test_a_retry_is_known_after_its_rows_have_moved_to_another_partition(lake, how):
    write(lake.load())
    if how == "update" and isinstance(lake, Delta):
        lake.load().update(updates={"night": "upper(night)"})
    else:
        write(lake.load(), lake.load(), "SELECT k, upper(night) AS night FROM t", mode="overwrite")
    with pytest.raises(lockstep.Refused, match="may still have them"):
        write(lake.load())
    assert held(lake) == [1, 2]


def test_the_callers_housekeeping_hides_no_other_writers_commit(lake):
    table = lake.load()
    lake.append(OTHER)
    write(table)
    if isinstance(lake, Delta):
        table.alter.set_table_properties({"delta.logRetentionDuration": "interval 9 days"})
    else:
        table.delete("k = 1")
    with pytest.raises(lockstep.Failed, match="as a new object"):
        write(table, mode="overwrite")
    assert -1 in held(lake)


@pytest.mark.parametrize("first", ["append", "replace-partitions"])
def test_the_callers_own_commit_hides_no_other_writers(lake, first):
    table = lake.load()
    lake.append(OTHER)
    write(table, mode=first)
    write(table, query="FROM t WHERE k = 1", mode="replace-partitions")
    for mode in "replace-partitions", "overwrite":
        with pytest.raises(lockstep.Failed, match="as a new object"):
            write(table, pa.table({"k": [-5], "night": ["b"]}), mode=mode)
    assert held(lake) == [-1, 1]


def test_one_object_serves_any_number_of_the_callers_own_commits(lake):
    table = lake.load()
    for mode in "append", "overwrite", "replace-partitions", "overwrite":
        write(table, mode=mode)
    assert held(lake) == [1, 2]


def test_rows_of_which_some_are_left_are_not_appended_again(lake):
    write(lake.load())
    lake.load().delete("k = 1")
    with pytest.raises(lockstep.Refused, match="has appended these rows"):
        write(lake.load())


def test_of_two_equal_calls_at_once_only_one_appends(lake, at_the_commit):  # noqa: F811
    at_the_commit(lambda commit: (write(lake.load()), commit()))
    with pytest.raises(lockstep.Refused, match="has appended these rows"):
        write(lake.load())
    assert held(lake) == [1, 2]


@pytest.mark.parametrize("mode", ["append", "overwrite"])
@pytest.mark.parametrize("answer", [Conflict, TimeoutError])
def test_a_call_knows_its_own_commit_after_a_compaction(lake, at_the_commit, mode, answer):  # noqa: F811
    def lose(commit):
        commit()
        compact(lake)
        raise answer

    at_the_commit(lose)
    assert (write(lake.load(), mode=mode).rows, held(lake)) == (2, [0, 1, 2])


def test_deltalake_does_not_commit_again_over_the_calls_own_commit(monkeypatch):
    table = Delta().create(ROWS.schema)
    commit = type(table).create_write_transaction

    def twice(self, *arguments, **keywords):
        stale = Delta().load()
        commit(self, *arguments, **keywords)
        commit(stale, *arguments, **keywords)

    monkeypatch.setattr(type(table), "create_write_transaction", twice)
    write(table)
    assert (held(Delta()), Delta().commits()) == ([1, 2], 1)


def test_iceberg_keeps_only_the_latest_calls(monkeypatch):
    monkeypatch.setattr(_iceberg_target, "CALLS_KEPT", 2)
    table = Iceberg().create(ROWS.schema)
    for k in range(3):
        write(table, query=f"SELECT {k} AS k")
    assert len(table.properties) == 2
    with pytest.raises(lockstep.Refused):
        write(table, query="SELECT 1 AS k")


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
@pytest.mark.parametrize("during", [False, True])
def test_rows_from_memory_replace_no_commit_that_came_after_the_loading(lake, at_the_commit, mode, during):  # noqa: F811
    lake.append(ROWS)
    table, late = lake.load(), pa.table({"k": [3], "night": ["a"]})
    if during:
        at_the_commit(lambda commit: (lake.append(late), commit()))
    else:
        lake.append(late)
    with pytest.raises(lockstep.Failed, match="load it again"):
        write(table, query="FROM t WHERE k > 1", mode=mode)
    assert held(lake) == [1, 2, 3]


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
@pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])
def test_nor_do_they_undo_a_delete_that_left_the_files(lake, mode):
    lake.create(ROWS.schema, **{"delta.enableDeletionVectors": "true"})
    three = pa.table({"k": [1, 2, 3], "night": ["a"] * 3})
    (file,) = write(lake.load(), three).files()
    table = lake.load()
    delete_second_row(lake, file)
    with pytest.raises(lockstep.Failed, match="load it again"):
        write(table, three, mode=mode)


def test_other_partitions_may_change_while_one_is_replaced(lake, at_the_commit):  # noqa: F811
    lake.append(ROWS)
    table = lake.load()
    lake.append(OTHER)
    at_the_commit(lambda commit: (lake.append(OTHER), commit()))
    write(table, query="FROM t WHERE k > 1", mode="replace-partitions")
    assert held(lake) == [-1, -1, 2]


def test_a_commit_that_changes_no_row_stops_no_overwrite():
    write_deltalake("delta", OTHER)
    table = Delta().load()
    Delta().load().alter.set_table_properties({"delta.checkpointInterval": "7"})
    write(table, mode="overwrite")
    write(Path("delta"), query="FROM t WHERE k > 1", mode="overwrite")
    assert held(Delta()) == [2]


def test_a_slow_clock_hides_no_rollback_in_icebergs_format_1(monkeypatch):
    lake = Iceberg()
    write(lake.create(ROWS.schema, **{"format-version": "1"}), txn="a")
    before, now = lake.version(), time.time
    with monkeypatch.context() as slow:
        slow.setattr(time, "time", lambda: now() - 30)
        write(lake.load(), OTHER, txn="b")
    lake.restore(before)
    with pytest.raises(lockstep.Refused, match="rolled back"):
        write(lake.load(), OTHER, txn="b")


def test_a_retry_is_known_by_the_rows_of_an_answer_with_a_type_that_arrow_lacks():
    table = Delta().create(ROWS.schema)
    pq.write_table(pa.table({"k": range(200_000)}), "t.parquet", row_group_size=10_000)
    duckdb.sql("COPY (SELECT k, INTERVAL 1 DAY AS i FROM 't.parquet') TO 'i.parquet' (ROW_GROUP_SIZE 10000)")
    first, second = (lockstep.sql("FROM t ORDER BY k", tables={"t": "i.parquet"}, workers=n) for n in (1, 2))
    write(table, first, "SELECT k FROM t")
    with pytest.raises(lockstep.Refused):
        write(table, second, "SELECT k FROM t")
    write(table, lockstep.sql("FROM t WHERE k = 1", tables={"t": "i.parquet"}), "SELECT k FROM t")


def test_a_join_is_known_by_which_side_has_which_rows(lake):
    one, other = pa.table({"k": [1], "night": ["a"]}), pa.table({"k": [1], "night": ["b"]})
    how = {"on": "k", "how": "semi", "workers": 1, "no_namespaces": True}
    lockstep.join(one, other, out=lake.load(), **how)
    lockstep.join(other, one, out=lake.load(), **how)
    with pytest.raises(lockstep.Refused, match="still has them"):
        lockstep.join(one, other, out=lake.load(), **how)
