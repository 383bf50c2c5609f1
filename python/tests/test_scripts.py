"""The variables that launchers and the scripts that start Python set."""

import os

import pytest
from test_identity import put, run
from test_nodes import answer
from test_used import fail_in_round_two, put_script

import lockstep

unseen = pytest.mark.parametrize(("name", "value"), [("GENOME", "os.popen('echo $GENOME').read()"), ("TZ", "time.ctime(0)")])


def put_writer(value, url=""):
    put("home/program.py", f"# lockstep-input: {url}\nimport os, time\ndef step(r): r.write(dict(v=[{value}]))")


def test_a_script_may_make_a_variable_of_the_number_of_threads(monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    put_script(monkeypatch, "THREADS=$OMP_NUM_THREADS")
    fail_in_round_two("# lockstep-input:", "os.environ['THREADS']")
    assert run().rows == 2
    assert run().report["already_finished"]


def test_a_script_may_make_a_variable_of_the_steps_directory(monkeypatch):
    put("data")
    put_script(monkeypatch, "CONF=$PWD/conf")
    put_writer("os.environ['CONF']", "data")
    assert answer("cd /; exec") == answer("cd /; exec") == [os.path.abspath("conf")]


@unseen
def test_a_launcher_s_variable_counts_without_a_look_up(name, value):
    put_writer(value)
    put("settings", f"export {name}=XYZ-1")
    assert answer(". ./settings; exec") == answer(". ./settings; exec")
    put("settings", f"export {name}=XYZ-2")
    with pytest.raises(lockstep.Refused, match=f"variable {name}"):
        answer(". ./settings; exec")


@unseen
def test_a_variable_that_is_added_to_a_script_counts_without_a_look_up(monkeypatch, name, value):
    put_writer(value)
    put_script(monkeypatch, "OTHER=1")
    run()
    put_script(monkeypatch, f"{name}=XYZ-2")
    with pytest.raises(lockstep.Refused, match=f"variable {name}"):
        run()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a name in capitals is taken for a launcher's setting")
def test_gap_a_launcher_s_variable_counts_however_a_command_spells_it():
    put_writer("os.popen('echo $genome').read()")
    put("settings", "export genome=1")
    answer(". ./settings; exec")
    put("settings", "export genome=2")
    with pytest.raises(lockstep.Refused):
        answer(". ./settings; exec")
