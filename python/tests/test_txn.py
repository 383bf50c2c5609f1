"""A txn is committed once, whatever happens to its callers."""

import glob
import hashlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from lakes import Delta, Iceberg

import lockstep
from lockstep._client import _table_commit
from lockstep._client._input_files import Named
from lockstep._formats import _delta_target, _output_files
from lockstep._formats._delta_target import DeltaTarget
from lockstep._formats._iceberg_target import IcebergTarget

ROWS = pa.table({"k": range(100)})
OTHER = pa.table({"k": [-1]})
ONCE = list(range(100))


@pytest.fixture(params=[Delta, Iceberg])
def lake(request, keys):
    request.param().create(ROWS.schema)
    pq.write_table(ROWS, keys, row_group_size=10)  # so that both workers write
    return request.param()


def call(lake, left="keys.parquet", txn="night", **keywords):
    return lockstep.join(left, "keys.parquet", on="k", out=lake.load(), txn=txn, workers=2, no_namespaces=True, **keywords)


def held(lake):
    return sorted(lake.read()["k"].to_pylist())


@pytest.fixture
def at_the_commit(lake, monkeypatch):
    """Has a function run in place of the next commit, after the last look at the table. It is given that commit."""
    target = DeltaTarget if isinstance(lake, Delta) else IcebergTarget
    commit = target.commit

    def arrange(instead):
        def once(*arguments):
            monkeypatch.setattr(target, "commit", commit)
            instead(lambda: commit(*arguments))

        monkeypatch.setattr(target, "commit", once)

    return arrange


@pytest.fixture
def uncommitted(lake, at_the_commit):
    """The files of a call that ended between its job and its commit."""
    at_the_commit(sys.exit)
    with pytest.raises(SystemExit):
        call(lake)
    assert held(lake) == []
    return sorted(map(os.path.abspath, glob.glob("**/lockstep-*/*.parquet", recursive=True)))


def test_a_txn_is_remembered_after_its_rows_and_its_history_have_gone(lake):
    assert "already_committed" not in call(lake).report
    call(lake, txn="earlier night", mode="overwrite", left_where="k = 0")
    table = lake.load()
    if isinstance(lake, Delta):
        table.create_checkpoint()
        table.vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    else:
        table.maintenance.expire_snapshots().by_id(table.snapshots()[0].snapshot_id).commit()
    again = call(lake, left="gone.parquet")
    assert (again.rows, again.report["already_committed"], held(lake)) == (100, True, [0])


def test_a_finished_job_is_not_run_again(lake, uncommitted):
    assert sorted(call(lake).files()) == uncommitted and held(lake) == ONCE


@pytest.mark.parametrize("vacuum", [os.remove, lambda file: os.utime(file, (0, time.time() - 2 * 86400))], ids=["came", "is due"])
def test_files_are_made_again_if_a_vacuum(lake, uncommitted, vacuum):
    vacuum(uncommitted[0])
    assert not set(call(lake).files()) & set(uncommitted) and held(lake) == ONCE


def test_files_of_other_inputs_are_not_committed(lake, uncommitted):
    pq.write_table(ROWS[:3], "keys.parquet")
    call(lake, left=Path().glob("keys.parquet"))
    assert held(lake) == [0, 1, 2]


def test_any_stream_of_rows_is_read_once_though_the_command_runs_twice(lake, uncommitted):
    class Stream:
        rows = ROWS[:3].to_reader()

        def __arrow_c_stream__(self, requested_schema=None):
            return pa.table(self.rows).__arrow_c_stream__(requested_schema)

    call(lake, left=Stream(), mode="overwrite")
    assert held(lake) == [0, 1, 2]


def test_a_reader_is_read_once_and_never_commits_a_night_without_its_rows(lake, uncommitted):
    reader = ROWS[:3].to_reader()
    call(lake, left=reader)
    with pytest.raises(lockstep.Refused, match="has no rows"):
        call(lake, left=reader, txn="next night")
    assert (held(lake), lake.commits()) == ([0, 1, 2], 1)


@pytest.mark.parametrize("mode", ["append", "overwrite", "replace-partitions"])
def test_a_second_caller_comes_first(lake, at_the_commit, mode):
    at_the_commit(lambda commit: (call(lake, mode=mode), lake.append(OTHER), commit()))
    assert call(lake, mode=mode).rows == 100
    assert (held(lake), lake.commits()) == ([-1, *ONCE], 2)


@pytest.mark.parametrize("mode", ["append", "overwrite", "replace-partitions"])
def test_another_writer_comes_first(lake, at_the_commit, mode):
    at_the_commit(lambda commit: (lake.append(OTHER), commit()))
    if mode == "append":
        call(lake)
        assert held(lake) == [-1, *ONCE]
        return
    with pytest.raises(lockstep.Failed, match="load it again"):
        call(lake, mode=mode)
    assert held(lake) == [-1]
    call(lake, mode=mode)
    assert held(lake) == ONCE


def test_callers_that_take_the_job_from_each_other_all_return(lake):
    pq.write_table(pa.table({"k": range(1_000_000)}), "keys.parquet")
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(lambda _: call(lake).rows, range(3))) == [1_000_000] * 3
    assert (len(lake.read()), lake.commits()) == (1_000_000, 1)


def test_a_second_caller_with_other_inputs_takes_the_same_fresh_location(lake, at_the_commit, monkeypatch):
    def after_the_other(*given, see_through=_table_commit._see_through):
        monkeypatch.setattr(_table_commit, "_see_through", see_through)
        at_the_commit(sys.exit)
        with pytest.raises(SystemExit):
            call(lake, left_where="k = 0")
        return see_through(*given)

    monkeypatch.setattr(_table_commit, "_see_through", after_the_other)
    assert call(lake).rows == 100 and held(lake) == ONCE


def test_a_caller_knows_that_its_job_was_taken_over(lake, monkeypatch):
    def exists(url, real=_table_commit._exists):
        if url.endswith("/_SUCCESS"):  # No worker starts until one caller waits for the other.
            Path("go").touch()
        return real(url)

    monkeypatch.setattr(_table_commit, "_exists", exists)
    launcher = "for i in $(seq 1200); do [ -e go ] || sleep 0.1; done;"
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(lambda _: call(lake, launcher=launcher, advertise="127.0.0.1").rows, range(2))) == [100, 100]
    assert os.path.exists("go") and held(lake) == ONCE


def test_a_caller_that_wakes_after_a_vacuum_removes_nothing(lake, uncommitted, monkeypatch):
    def paused(_):
        monkeypatch.setattr(_output_files, "has_lost_files", lambda _: False)
        call(lake)
        os.remove(uncommitted[0])

    monkeypatch.setattr(_output_files, "has_lost_files", paused)
    assert call(lake).report["already_committed"]
    assert len(uncommitted) > 1 and all(map(os.path.exists, uncommitted[1:]))


def test_a_table_is_not_overwritten_from_a_stale_reading_of_itself(lake, at_the_commit):
    lake.append(ROWS)
    at_the_commit(lambda commit: (lake.append(OTHER), commit()))
    with pytest.raises(lockstep.Failed, match="has changed since"):
        call(lake, left=lake.load(), how="left", left_where="k < 2", mode="overwrite")
    call(lake, left=lake.load(), how="left", left_where="k < 2", mode="overwrite")
    assert held(lake) == [-1, 0, 1]


@pytest.mark.parametrize("verb", ["join", "sql"])
def test_a_corrected_txn_reads_its_pipe_once(lake, verb):
    with pytest.raises(lockstep.Failed):
        call(lake, left_where="k < 50", right_where="k >= 49", min_matched=1)
    reader, writer = os.pipe()
    with open(reader):
        with open(writer, "w") as pipe:
            pipe.write(os.path.abspath("keys.parquet"))
        piped = f"@/dev/fd/{reader}"
        if verb == "join":
            call(lake, left=piped)
        else:
            lockstep.sql("SELECT k FROM t", tables={"t": piped}, out=lake.load(), txn="night", workers=1, no_namespaces=True)
    assert held(lake) == ONCE


@pytest.mark.parametrize("mode", ["append", "overwrite"])
def test_the_next_commit_remembers_a_rollback(lake, mode):
    call(lake, txn="kept")
    before = lake.version()
    call(lake)
    lake.restore(before)
    call(lake, txn="next", mode=mode)
    lake.forget_history()
    rows = held(lake)
    if mode == "append":
        assert call(lake, txn="kept").report["already_committed"]
    else:  # Its files have gone, and commits vouch only for txns since the last rollback.
        with pytest.raises(lockstep.Refused, match="cleared the history"):
            call(lake, txn="kept")
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake)
    assert held(lake) == rows


def test_a_table_that_was_created_anew_has_changed(keys):
    lake = Delta()
    lake.create(ROWS.schema)
    lake.append(ROWS)
    old = lake.load()
    type(old).create(old.table_uri, old.schema(), mode="overwrite")
    lake.append(OTHER)
    with pytest.raises(lockstep.Failed, match="has changed since"):
        call(lake, left=old, mode="overwrite")
    assert held(lake) == [-1]


@pytest.mark.parametrize("pattern", ["*/monday.parquet", "{site,other}/*.parquet", "[r-t]it?"])
def test_a_glob_beside_a_table_does_not_read_it(lake, pattern):
    lake.append(OTHER)
    os.mkdir("site")
    pq.write_table(ROWS, "site/monday.parquet")
    call(lake, left=pattern, mode="overwrite")
    assert held(lake) == ONCE


@pytest.mark.parametrize(
    ("pattern", "named"),
    [
        ("a", "a/x a/b/x"),
        ("*/x", "a/x ab/x ,/x"),
        ("a/**/x", "a/x a/b/x"),
        ("a**/x", "a/x ab/x"),
        ("a/**", "a/x a/b/x"),
        ("{a/{b,c},ab}/?", "a/b/x ab/x"),
        ("[!a-c]/x", ",/x"),
        (",/*", ",/x"),
        (r"\**", "*"),
    ],
)
@pytest.mark.parametrize("root", ["s3://bucket", "/nowhere"])
def test_a_glob_names_what_it_does_for_the_command(root, pattern, named):
    files = [f"{root}/{name}" for name in ("a/x", "a/b/x", "ab/x", ",/x", "*")]
    assert Named.by(f"{root}/{pattern}").among(sorted(files)) == {f"{root}/{name}" for name in named.split()}


def test_a_table_is_overwritten_from_another_in_its_directory(keys):
    pq.write_table(ROWS, keys)
    lake = Iceberg()
    lake.create(ROWS.schema).append(ROWS)
    old = lake.catalog().rename_table("lab.t", "lab.old")
    lake.catalog().create_table("lab.t", ROWS.schema).append(OTHER)
    call(lake, left=old, mode="overwrite")
    assert held(lake) == ONCE


@pytest.mark.parametrize("by", ["version", "time"])
def test_a_rollback_is_known_though_a_delete_had_left_the_same_files(keys, by):
    lake = Delta()
    lake.create(ROWS.schema)
    lake.append(OTHER)
    before = lake.version() if by == "version" else datetime.now(UTC)
    call(lake)
    lake.load().delete("k >= 0")
    lake.append(OTHER)
    lake.restore(before)
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake)


def test_tables_in_one_directory_share_no_files(keys):
    lake = Iceberg()
    lake.create(ROWS.schema)
    call(lake)
    lake.catalog().rename_table("lab.t", "lab.old")
    lake.catalog().create_table("lab.t", ROWS.schema)
    call(lake)
    lake.catalog().purge_table("lab.old")
    assert held(lake) == ONCE


def test_a_txn_that_was_rolled_back_is_not_called_committed(lake):
    lake.append(OTHER)
    before = lake.version()
    call(lake)
    lake.load().delete("k >= 0")
    after = lake.version()
    lake.append(OTHER)
    lake.append(OTHER)
    later = lake.version()
    lake.restore(after)
    assert call(lake).report["already_committed"]
    call(lake, txn="next", mode="overwrite")
    for version in before, later:
        lake.restore(version)
        lake.append(OTHER)
        with pytest.raises(lockstep.Refused, match="rolled back"):
            call(lake, txn="next")
    assert call(lake).report["already_committed"] and held(lake) == [-1] * 4


@pytest.mark.parametrize(("kind", "settings"), [(Delta, {}), (Iceberg, {}), (Iceberg, {"format-version": "1"})])
def test_a_rollback_is_known_after_the_version_of_the_txn_has_expired(keys, kind, settings):
    lake = kind()
    lake.create(ROWS.schema, **settings)
    lake.append(OTHER)
    before = lake.version()
    call(lake)
    lake.load().delete("k >= 0")
    assert call(lake).report["already_committed"]
    lake.restore(before)
    lake.forget_history()
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake)


@pytest.mark.parametrize("later_nights", [0, 2])
def test_a_txn_is_not_called_committed_after_a_rollback_that_the_table_has_forgotten(lake, later_nights):
    lake.append(OTHER)
    before = lake.version()
    call(lake)
    lake.restore(before)
    lake.append(OTHER)
    lake.forget_history()
    for night in range(later_nights):
        call(lake, txn=f"later {night}")
        lake.forget_history()
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake)


def test_nightly_commits_vouch_for_txns_whose_files_and_history_have_gone(lake):
    lake.append(OTHER)
    before = lake.version()
    call(lake, txn="undone")
    lake.restore(before)
    for night in range(3):
        lake.append(OTHER)
        call(lake, txn=str(night), mode="overwrite")
        lake.forget_history()
    assert call(lake, txn="0").report["already_committed"] and call(lake, txn="1").report["already_committed"]
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake, txn="undone")


def test_a_commit_does_not_vouch_for_a_rollback_that_comes_just_before_it(lake, at_the_commit):
    lake.append(OTHER)
    before = lake.version()
    call(lake)
    at_the_commit(lambda commit: (lake.restore(before), commit()))
    call(lake, txn="next")
    lake.forget_history()
    with pytest.raises(lockstep.Refused, match="rolled back"):
        call(lake)


def test_a_txn_that_changed_nothing_needs_no_history(lake):
    call(lake, left_where="k < 0")
    lake.append(OTHER)
    lake.forget_history()
    assert call(lake, left_where="k < 0").report["already_committed"]


def test_a_repeated_txn_gives_all_its_files_or_none(lake):
    files = call(lake).files()
    assert call(lake).files() == files
    lake.load().delete("k = 0")
    with pytest.raises(lockstep.Error, match="read the table itself"):
        call(lake).dataset()


@pytest.fixture
def as_release_08eb69c1(monkeypatch):
    """Calls as that release did: the txn alone names the location, and its record has the time of the commit."""

    def old_call(lake):
        with monkeypatch.context() as patch:
            key = hashlib.sha256(b"night").hexdigest()[:32]
            patch.setattr(_table_commit, "_prefix", lambda target, _: f"{target.root}/lockstep-{key}-")
            patch.setattr(_delta_target, "NEVER_EXPIRES", int(time.time() - 3600) * 1000)
            return call(lake)

    return old_call


def test_a_txn_of_the_last_release_is_committed_and_has_its_files(lake, as_release_08eb69c1):
    files = as_release_08eb69c1(lake).files()
    again = call(lake)
    assert (again.report["already_committed"], again.files(), held(lake)) == (True, files, ONCE)


def test_a_txn_outlasts_deltas_retention(keys):
    lake = Delta()
    lake.create(ROWS.schema, **{"delta.setTransactionRetentionDuration": "interval 1 millisecond"})
    call(lake)
    lake.append(OTHER)
    lake.load().optimize.compact()
    lake.forget_history()
    with pytest.raises(lockstep.Refused, match="cleared the history"):
        call(lake)
    assert held(lake) == [-1, *ONCE]


def test_an_expired_txn_of_the_last_release_is_not_committed_again(keys, as_release_08eb69c1):
    Delta().create(ROWS.schema, **{"delta.setTransactionRetentionDuration": "interval 1 second"})
    as_release_08eb69c1(Delta())
    Delta().forget_history()
    with pytest.raises(lockstep.Refused, match="may have committed"):
        call(Delta())


def remove_a_file_of_the_job():
    os.remove(min(glob.glob("**/lockstep-*/*.parquet", recursive=True), key=lambda file: -pq.read_metadata(file).num_rows))


def test_a_file_that_is_vacuumed_before_the_commit_is_written_again(lake, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(lockstep.Failed, match="nothing was committed"):
        patch.setattr(
            _output_files, "read", lambda *given, read=_output_files.read: (read(*given), remove_a_file_of_the_job())[0]
        )
        call(lake)
    call(lake)
    assert (held(lake), lake.commits()) == (ONCE, 1)


@pytest.mark.parametrize(("mode", "others"), [("append", []), ("append", [-1]), ("overwrite", [-1])])
def test_a_commit_whose_file_was_vacuumed_meanwhile_is_undone(lake, at_the_commit, mode, others):
    if others:
        lake.append(OTHER)
    at_the_commit(lambda commit: (remove_a_file_of_the_job(), commit()))
    for error in lockstep.Failed, lockstep.Refused:
        with pytest.raises(error, match="rolled back"):
            call(lake, mode=mode)
        assert held(lake) == others


def test_undoing_a_commit_never_takes_another_writers_with_it(lake, at_the_commit):
    at_the_commit(lambda commit: (remove_a_file_of_the_job(), commit(), lake.append(OTHER)))
    with pytest.raises(lockstep.Failed, match="cannot be read"):
        call(lake)
    with pytest.raises(lockstep.Refused, match="is gone"):
        call(lake)
    assert lake.commits() == 2


def test_a_constraint_that_comes_during_the_job_holds(keys, monkeypatch):
    table, commit = Delta().create(ROWS.schema), DeltaTarget.commit
    monkeypatch.setattr(DeltaTarget, "commit", lambda *given: (table.alter.add_constraint({"c": "k > 0"}), commit(*given)))
    with pytest.raises(lockstep.Refused, match="constraints"):
        call(Delta())
    assert held(Delta()) == []


def test_the_answer_to_the_commit_is_lost(lake, at_the_commit):
    def lose(commit):
        commit()
        raise TimeoutError

    at_the_commit(lose)
    assert call(lake).rows == 100 and held(lake) == ONCE


CALLER = """
import os, sys, lakes, lockstep
from lockstep._formats import _delta_target, _iceberg_target, _output_files
kind, night, step = sys.argv[1:]
for owner in _delta_target.DeltaTarget, _iceberg_target.IcebergTarget, _output_files:
    setattr(owner, step, lambda *_: os.kill(os.getpid(), 9))
lockstep.sql(f"SELECT k + 100 * {night} AS k FROM t", tables={"t": "keys.parquet"}, out=getattr(lakes, kind)().load(), txn=night,
             workers=2, no_namespaces=True, events=f"events-{os.getpid()}")
"""


def start(lake, night, killed_at="no step"):
    command = [sys.executable, "-c", CALLER, type(lake).__name__, str(night), killed_at]
    return subprocess.Popen(command, env=os.environ | {"PYTHONPATH": os.path.dirname(__file__)})


def test_killed_at_each_step_and_repeated_by_two_callers_beside_other_nights(lake):
    steps = ["started", "saved", "committed", "read", "commit", "show"]  # The first three are events of the job.

    def night(number):
        caller = start(lake, number, steps[number])
        events = Path(f"events-{caller.pid}")
        for _ in range(60_000):
            if caller.poll() is not None or number < 3 and events.exists() and f'"{steps[number]}"' in events.read_text():
                break
            time.sleep(0.002)
        caller.kill()
        assert caller.wait() == -signal.SIGKILL or number < 3  # A job can outrun this thread.
        return [caller.wait(300) for caller in [start(lake, number), start(lake, number)]]

    with ThreadPoolExecutor(3) as pool:
        statuses = list(pool.map(night, range(len(steps))))
    assert (held(lake), lake.commits()) == (list(range(100 * len(steps))), len(steps))
    assert statuses == [[0, 0]] * len(steps)
