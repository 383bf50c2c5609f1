"""What lies in or about a declared input, and is no part of what steps read."""

import contextlib
import os
import sqlite3
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_identity import put, run
from test_nodes import answer
from test_used import fail_in_round_two

import lockstep


def put_reader(url):
    os.mkdir("t")
    pq.write_table(pa.table({"v": [7]}), "t/a.parquet")
    put("home/program.py", f"# lockstep-input: {url}\ndef step(r): r.write(r.read('{url}'))")


def unprivileged_status():
    unprivileged = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.getuid() == 0)
    command = [*unprivileged, "lockstep", "run", "home/program.py", "--out=out", "--workers=1", "--no-namespaces"]
    return subprocess.run(command, check=False).returncode


def test_a_node_needs_no_list_to_read_the_files_in_it():
    """A path through /proc stands for one that leads to each node's own disk."""
    put_reader("@/proc/self/cwd/list")
    put("list", os.path.abspath("t/a.parquet"))
    assert answer("cd home; exec") == [7]


@pytest.mark.parametrize("url", ["up", "up/night", "up/*"])
def test_the_working_files_in_another_job_s_output_are_no_input(url):
    put("up/night/_SUCCESS")
    fail_in_round_two(f"# lockstep-input: {url}", "1")
    put("up/night/_lockstep/claims/1.json")
    put("up/night/_verify-0123abcd/_SUCCESS")
    assert run().rows == 2
    put("up/night/_notes/a")
    with pytest.raises(lockstep.Refused, match="_notes"):
        run()


@pytest.mark.parametrize(("folder", "status"), [("_private", 0), ("_k=1", 2), ("more", 2)])
def test_only_a_hidden_folder_may_be_barred(folder, status):
    put_reader("t")
    os.mkdir(f"t/{folder}", 0)
    assert unprivileged_status() == status


def run_on_a_node_without(hidden, directory, monkeypatch):
    """The command runs in a directory at or below `hidden`, which is empty on the node."""
    os.renames("home", f"{directory}/home")
    launcher = f"""cd /; unshare -rm sh -c 'mount -t tmpfs none {os.path.abspath(hidden)} && exec "$@"' -"""
    out = os.path.abspath("out")
    monkeypatch.chdir(directory)
    result = lockstep.run("home/program.py", out=out, workers=1, launcher=launcher, advertise="127.0.0.1")
    return result.dataset().to_table()["v"].to_pylist()


@pytest.mark.parametrize("url", ["../../t", "./../../t*/*.parquet"])
@pytest.mark.parametrize("rows", ["r.read(URL)", "pq.read_table(*glob.glob(URL))"])
def test_a_node_needs_no_directory_that_an_input_only_leads_out_of(monkeypatch, url, rows):
    put_reader(url)
    head = f"# lockstep-input: {url}\nimport glob, pyarrow.parquet as pq\nURL = {url!r}"
    put("home/program.py", f"{head}\ndef step(r): r.write({rows})")
    assert run_on_a_node_without("local", "local/run", monkeypatch) == [7]


@pytest.mark.parametrize(("url", "reason"), [("../t", "does not have the same files"), ("home/../../../t", "a node lacks")])
def test_a_node_that_cannot_reach_a_relative_input_fails_the_job(monkeypatch, url, reason):
    put("home/program.py", f"# lockstep-input: {url}\nimport glob\ndef step(r): r.write(dict(v=[len(glob.glob('{url}/*'))]))")
    put("t/a")
    put("local/t/a")
    with pytest.raises(lockstep.Failed, match=reason):
        run_on_a_node_without("local", "local/run", monkeypatch)


@pytest.mark.parametrize(("mode", "close"), [("rw", "db.close()"), ("ro", "")])
def test_steps_may_read_a_database_of_sqlite_in_a_declared_directory(mode, close):
    os.mkdir("ref")
    with contextlib.closing(sqlite3.connect("ref/genes.db")) as db:
        db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 7")
    program = f"""
# lockstep-input: ref
import sqlite3
def step(r):
    db = sqlite3.connect("file:ref/genes.db?mode={mode}", uri=True)
    r.write(dict(v=db.execute("SELECT * FROM t").fetchone()))
    {close}
    return r.number < 3
"""
    put("home/program.py", program)
    result = run()
    assert result.dataset().to_table()["v"].to_pylist() == [7] * 3
    assert result.report["rounds_redone"] <= 1
    assert run().report["already_finished"]
    with contextlib.closing(sqlite3.connect("ref/genes.db")) as db:
        db.executescript("INSERT INTO t VALUES (8)")  # The row is only in the log until the connection is closed.
        with pytest.raises(lockstep.Refused, match="genes.db-wal"):
            run()


def test_a_hidden_folder_that_can_be_entered_must_be_listed():
    put_reader("t")
    os.mkdir("t/_ref", 0o111)
    assert unprivileged_status() == 2


def test_a_user_s_folder_counts_though_it_is_named_like_a_verification_s():
    put("t/_verify-20270108/passed", "old")
    fail_in_round_two("# lockstep-input: t", "1")
    put("t/_verify-20270108/passed", "newer")
    with pytest.raises(lockstep.Refused, match="passed"):
        run()


def test_a_node_without_the_list_must_have_the_bytes_of_the_files_in_it():
    step = "def step(r): r.write(dict(v=[int(open('v').read())]))"
    put("home/program.py", f"# lockstep-input: @/proc/self/cwd/list\n{step}")
    put("list", "/proc/self/cwd/v")
    put("v", "7")
    put("node/v", "1")
    with pytest.raises(lockstep.Failed, match="does not have the same files"):
        answer("cd node; exec")
    put("node/v", "7")
    assert answer("cd node; exec") == [7]
