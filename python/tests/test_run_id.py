"""Only the same run id resumes or reports a program, whatever it reads."""

import os
import pathlib
import re
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_identity import answer, put, run
from test_used import fail_in_round_two

import lockstep


def command(*words):
    return subprocess.run(["lockstep", *words], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("first", [None, "monday"])
@pytest.mark.parametrize("second", [None, "tuesday"])
def test_another_run_never_gets_the_old_answer(monkeypatch, first, second):
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write({'v': [os.popen('echo $depth').read()]})")
    monkeypatch.setenv("depth", "1")
    its_id = run(run_id=first).report["run_id"]
    assert its_id == (first or its_id)
    monkeypatch.setenv("depth", "2")
    with pytest.raises(lockstep.Refused, match=rf"finished job of another run.*--run-id {its_id} .*--overwrite.*1 row"):
        run(run_id=second)
    assert run(run_id=its_id).report["already_finished"]
    assert answer(run_id=second, overwrite=True) == ["2\n"]


def test_the_same_id_resumes_a_program_whatever_it_reads_and_imports(monkeypatch):
    fail_in_round_two("import duckdb", "os.getenv('LAB_LOGIN', 'old') + os.popen('cat 1').read()")
    monkeypatch.setenv("LAB_LOGIN", "new")
    assert answer(overwrite=True) == ["old", "new"]


def test_a_retry_without_an_id_drops_no_round_and_is_told_the_id(monkeypatch):
    fail_in_round_two("", "os.getenv('TRY', 'first')", run_id=None)
    monkeypatch.setenv("TRY", "second")
    its_id = re.search(r"run id +(\w+)", command("status", "--out", "out").stdout)[1]
    for overwrite in False, True:
        with pytest.raises(lockstep.Refused, match=f"give --run-id {its_id} to resume"):
            run(run_id=None, overwrite=overwrite)
    monkeypatch.setenv("LOCKSTEP_RUN_ID", its_id)
    assert answer(run_id=None) == ["first", "second"]


def test_another_id_begins_again_only_with_overwrite(monkeypatch):
    fail_in_round_two("", "os.getenv('TRY', 'first')", run_id="Bob's night")
    monkeypatch.setenv("TRY", "second")
    with pytest.raises(lockstep.Refused, match=re.escape(r"give --run-id 'Bob'\''s night' to resume")):
        run(run_id="next")
    assert answer(run_id="next", overwrite=True) == ["second", "second"]


def test_the_command_prints_the_id_before_the_job_can_be_killed():
    put("p.py", "import time\ndef step(r): time.sleep(60)")
    words = ["run", "p.py", "--out", "out", "--workers", "1"]
    with subprocess.Popen(["lockstep", *words], stderr=subprocess.PIPE, text=True) as job:
        flag = next(found for line in job.stderr if (found := re.search(r"--run-id \w+", line)))[0]
        job.terminate()
        assert re.search(f"interrupted.*{flag}", job.stderr.read())
    assert flag in command(*words).stderr


def test_an_env_file_may_not_give_the_id():
    put("home/program.py", "def step(r): pass")
    put("settings", "LOCKSTEP_RUN_ID=night")
    with pytest.raises(lockstep.Refused, match="line 1.*every run"):
        run(env_file="settings")


def test_a_query_of_local_files_ignores_the_id():
    pq.write_table(pa.table({"k": range(5)}), "t.parquet")
    reports = [
        lockstep.sql("SELECT k FROM t", tables={"t": "t.parquet"}, out="out", workers=1, run_id=run_id).report
        for run_id in ("monday", "tuesday", None)
    ]
    assert [report.get("already_finished") for report in reports] == [None, True, True]
    assert not any("run_id" in report for report in reports)


def test_the_example_resumes_within_a_night_and_begins_anew_on_the_next():
    program = """
import os
def step(r):
    r.write({"v": [os.environ["NIGHT"]]})
    with open("steps", "a") as steps: steps.write(str(r.number))
    if r.number == 2 and os.path.exists("trouble"): os.remove("trouble"), 1 / 0
    return r.number < 2
"""
    put("home/program.py", program)
    script = pathlib.Path(__file__).parents[2] / "examples/schedulers/nightly.sh"
    for night in "monday", "tuesday":
        put("trouble")
        settings = os.environ | {"NIGHT": night, "PAUSES": "0", "WORKERS": "1"}
        subprocess.run([script, "home/program.py", "", "out"], env=settings, check=True)
        assert pq.read_table("out")["v"].to_pylist() == [night] * 2
    assert pathlib.Path("steps").read_text() == "122" * 2
