"""What a later command learns from a launcher's node."""

import os
import subprocess

import pytest
from test_identity import put
from test_nodes import answer

import lockstep


def test_a_node_s_name_and_scratch_directory_are_no_settings():
    uses = "os.environ['NODE_NAME'], os.environ['SCRATCHDIR']"
    put("home/program.py", f"# lockstep-input:\nimport os\ndef step(r): print({uses}); r.write(dict(v=[1]))")
    assert answer("NODE_NAME=a SCRATCHDIR=a exec") == answer("NODE_NAME=b SCRATCHDIR=b exec") == [1]


def test_a_posted_answer_does_not_wait_for_its_command_to_end():
    put("home/program.py", "# lockstep-input:\ndef step(r): r.write(dict(v=[1]))")
    assert answer("exec") == [1]
    # The first question finds it silent, and the second has the answer posted.
    put("scheduler", '"$@" >/dev/null 2>&1; if ! mkdir asked; then sleep 30; touch waited; fi')
    assert answer("sh scheduler") == [1]
    assert not os.path.exists("waited")


def test_the_submitter_does_not_answer_for_a_node():
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write(dict(v=[os.environ.get('DEPTH', '1')]))")
    assert answer("exec") == ["1"]
    os.mkfifo("queued")
    flags = ["--workers=1", "--out=out", "--advertise=127.0.0.1", "--launcher=echo >queued; sleep 100; DEPTH=2 exec"]
    with subprocess.Popen(["lockstep", "run", "home/program.py", *flags]) as command, open("queued"):
        command.terminate()
    assert command.returncode == 1


def test_a_finished_job_with_a_node_s_variable_is_reported_over_its_quota():
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write(dict(v=[os.environ['DEPTH']]))")
    assert answer("DEPTH=2 exec", workers=2) == answer("DEPTH=2 exec", workers=2, concurrency=1) == ["2", "2"]


@pytest.mark.xfail(strict=True, raises=lockstep.Refused, reason="it looks like a setting")
def test_gap_a_node_s_variable_with_an_unusual_name_is_no_setting():
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): print(os.environ['RACK']); r.write(dict(v=[1]))")
    assert answer("RACK=a exec") == answer("RACK=b exec")
