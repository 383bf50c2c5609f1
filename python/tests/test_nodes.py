"""Workers and standbys whose machines are not like the submitter's."""

import os
import shutil

import pytest
from test_identity import USES_RATES, put

import lockstep

SUM = """
# lockstep-input: data
import glob
def step(r): r.write({"v": [sum(int(open(name).read()) for name in glob.glob("data/*"))]})
"""


def answer(launcher, workers=1, **flags):
    flags |= {"launcher": launcher, "advertise": "127.0.0.1", "progress": False, "run_id": "night"}
    return lockstep.run("home/program.py", out="out", workers=workers, **flags).dataset().to_table()["v"].to_pylist()


def test_a_relative_input_is_the_submitter_s_wherever_a_worker_starts():
    put("home/program.py", SUM)
    put("data/a", "7")
    put("elsewhere/data/a", "1")
    assert answer("cd elsewhere; exec") == [7]


@pytest.mark.parametrize("files", [{}, {"a": "1"}, {"a": "77"}, {"a": "7", "b": "1"}])
def test_a_node_s_copy_of_an_input_must_have_the_same_bytes(files):
    """A path through /proc stands for one that leads to each node's own disk."""
    put("home/program.py", SUM.replace("data", "/proc/self/cwd/data"))
    put("data/a", "7")
    os.makedirs("node/data")
    for name, text in files.items():
        put(f"node/data/{name}", text)
    with pytest.raises(lockstep.Failed, match=r"rank 0, on \S+, does not have the same files in /proc/self/cwd/data"):
        answer("cd node; exec")
    shutil.rmtree("node/data")
    put("node/data/a", "7")
    assert answer("cd node; exec") == [7]


def put_libraries(**versions):
    put("home/program.py", USES_RATES)
    for node, version in versions.items():
        put(f"{node}/rates.py", f"v = {version}")


TWO_NODES = "mkdir taken 2>/dev/null && node=a || node=b; PYTHONPATH=$PWD/$node exec"


def test_a_job_fails_if_its_nodes_have_different_libraries():
    put_libraries(a=1, b=2)
    with pytest.raises(lockstep.Failed, match="another version of the library rates"):
        answer(TWO_NODES, workers=2)


def test_a_resumed_job_fails_if_its_nodes_have_got_other_libraries():
    put_libraries(a=1)
    put("home/program.py", "import os, rates\ndef step(r): return r.number == 1 or not os.stat('go')")
    with pytest.raises(lockstep.Failed, match="FileNotFoundError"):
        answer("PYTHONPATH=$PWD/a exec")
    put("a/rates.py", "v = 22")
    put("go")
    with pytest.raises(lockstep.Failed, match="another rates than earlier rounds had") as caught:
        answer("PYTHONPATH=$PWD/a exec")
    assert caught.value.report["rounds_saved"] == 1


def test_a_finished_job_is_reported_while_no_node_answers():
    put("home/program.py", "def step(r): r.write({'v': [1]})")
    launcher = "test ! -e down && exec"
    answer(launcher, workers=2)
    put("down")
    assert answer(launcher, workers=2) == answer(launcher, workers=2, concurrency=1) == [1, 1]


def test_a_job_fails_if_its_nodes_have_different_pythons():
    """A Python that gives another version stands for one."""
    put("home/program.py", "# lockstep-input:\nimport sys\ndef step(r): r.write({'v': [sys.version]})")
    for node in "ab":
        put(f"{node}/sitecustomize.py", "import sys\nsys.version += __file__.split('/')[-2]")
    with pytest.raises(lockstep.Failed, match="another version of Python"):
        answer(TWO_NODES, workers=2)


def test_a_job_s_own_services_take_none_of_a_daemon_s_settings(monkeypatch):
    put("home/program.py", "def step(r): r.write({'v': r.all_gather(1)})")
    monkeypatch.setenv("LOCKSTEP_METRICS", "127.0.0.1:no-port")
    assert answer("exec", workers=2) == [1] * 4
