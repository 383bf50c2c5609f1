"""A job goes on while its command is stopped, or nobody reads its events."""

import json
import os
import pathlib
import signal
import subprocess
import time

import pytest

from lockstep._command import EXECUTABLE

ROUNDS = 300  # They have more events, and print more, than any pipe holds.
STEPS = f"""# lockstep-input:
import os, time
def step(r):
    open(r.args + "/began", "w").close()
    while not os.path.exists(r.args + "/go"):
        time.sleep(0.01)
    if os.path.exists(r.args + "/print"):
        print("printed", "x" * 1000, flush=True)
    return r.number < {ROUNDS}
"""


@pytest.fixture
def start():
    os.mkdir("home")
    pathlib.Path("home/program.py").write_text(STEPS)
    jobs = []

    def start(*flags):
        line = ["run", "home/program.py", "--args", os.getcwd(), "--out", "out", "--workers", "1", "--events", "events"]
        with open("stderr", "w") as stderr:
            jobs.append(subprocess.Popen([EXECUTABLE, *line, *flags], stderr=stderr))
        return jobs[0]

    yield start
    for job in jobs:
        job.kill()
        job.wait()


def wait_for(path):
    deadline = time.monotonic() + 120
    while not os.path.exists(path):
        assert time.monotonic() < deadline, f"there is no {path}"
        time.sleep(0.01)


def rounds(events):
    return {event.get("round") for event in map(json.loads, events) if event["event"] == "opened"}


@pytest.mark.parametrize("platform", [["--no-namespaces"], ["--launcher", "exec", "--advertise", "127.0.0.1"]])
def test_a_job_finishes_while_its_command_is_stopped(start, platform):
    if prints := "--launcher" not in platform:  # What its commands print is read by the job's command itself.
        pathlib.Path("print").touch()
    job = start(*platform)
    wait_for("began")
    job.send_signal(signal.SIGSTOP)
    pathlib.Path("go").touch()
    wait_for("out/_SUCCESS")
    job.send_signal(signal.SIGCONT)
    assert job.wait(120) == 0
    assert rounds(pathlib.Path("events").read_text().splitlines()) >= set(range(1, ROUNDS + 1))
    assert pathlib.Path("stderr").read_text().count("printed") >= prints * ROUNDS


def test_a_job_finishes_before_its_events_are_read(start):
    os.mkfifo("events")
    pathlib.Path("go").touch()
    job = start("--no-namespaces")
    with open("events") as events:
        wait_for("out/_SUCCESS")
        assert rounds(events) >= set(range(1, ROUNDS + 1))
    assert job.wait(120) == 0
