"""--launcher, with plain commands. `make slurm` runs the same tests with srun, under a real Slurm."""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import tempfile
import time

import pytest

import lockstep
from lockstep._command import EXECUTABLE

SLURM = "SLURM_STATE" in os.environ  # which test/slurm/with-slurm.sh sets
START = "srun -n1 -c2" if SLURM else "nice"
NEVER = "srun -n1 --begin=now+1hour" if SLURM else "sleep 3600;"
TABLES = ["--left", "data/variants", "--right", "data/samples", "--on", "sample_id", "--out", "annotated"]
ORDINARY = {"user": 65534, "group": 65534, "extra_groups": []} if os.getuid() == 0 else {}
EXAMPLES = pathlib.Path(__file__).parents[2] / "examples" / "schedulers"

needs_slurm = pytest.mark.skipif(not SLURM, reason="make slurm runs it")
pytestmark = pytest.mark.skipif(not os.path.exists("/proc/self"), reason="looks for processes in /proc")


@pytest.fixture(autouse=True)
def home(in_a_directory_of_its_own, monkeypatch):
    """A directory with the command and two tables, for a user who is not root. Nothing may outlast a test."""
    with tempfile.TemporaryDirectory(prefix="lock step-") as directory:
        monkeypatch.chdir(directory)
        os.chmod(".", 0o777)
        for file in [EXECUTABLE, *EXAMPLES.iterdir()]:
            shutil.copy(file, ".")
        monkeypatch.setenv("PATH", f"{directory}:{os.environ['PATH']}")
        monkeypatch.setenv("LOCKSTEP_ADVERTISE", "127.0.0.1")
        monkeypatch.setenv("STARTED_IN", directory)
        assert command("gen", "--out", "data", "--variants", "2000000", "--samples", "100000", "--no-namespaces").wait() == 0
        yield
        until(lambda: not processes() and not queue())


def command(*arguments, **options):
    return subprocess.Popen(["./lockstep", *arguments], **ORDINARY, **options)


def join(launcher, *flags, **options):
    records = ["--events", "events", "--report", "report"]
    return command("join", *TABLES, "--workers", "4", "--memory", "1GiB", "--launcher", launcher, *records, *flags, **options)


def processes():
    """Returns the arguments and the environment of each that this test has started."""
    found = {}
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            environment = (path / "environ").read_text(errors="replace").split("\0")
            if f"STARTED_IN={os.environ['STARTED_IN']}" in environment:
                found[int(path.name)] = (path / "cmdline").read_text().split("\0"), environment
    return found


def pids(role):
    return [pid for pid, (arguments, _) in processes().items() if arguments[1:2] == [role]]


def queue():
    return subprocess.check_output(["squeue", "--noheader"]).splitlines() if SLURM else []


def events(kind):
    return pathlib.Path("events").read_text().count(f'"{kind}"') if os.path.exists("events") else 0


def until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, [arguments for arguments, _ in processes().values()]
        time.sleep(0.01)


def is_right(job):
    return job.wait(300) == 0 and command("verify", *TABLES).wait() == 0


@pytest.mark.parametrize("role, fault", [("worker", "SIGKILL"), ("worker", "SIGSTOP"), ("coordinator", "SIGKILL")])
def test_a_fault_costs_only_time_and_no_argument_has_a_ticket(role, fault):
    job = join(START, "--rounds", "100")
    until(lambda: events("started") >= 4 and events("saved"))
    running = processes().values()
    os.kill(pids(role)[0], signal.Signals[fault])
    assert is_right(job) and not processes()
    assert json.loads(pathlib.Path("report").read_text())["replacements"] >= 1 if role == "worker" else events("adopted")
    tickets = {v.partition("=")[2] for _, environment in running for v in environment if v.startswith("LOCKSTEP_TICKET=")}
    assert len(tickets) >= 4 and not any(ticket in str(arguments) for ticket in tickets for arguments, _ in running)


@pytest.mark.parametrize(
    "launcher",
    [
        f"{START} env -u LOCKSTEP_TICKET",  # as ssh does
        f"</dev/null {START}",
        'later() { "$@" & }; later',
        f"mkdir busy 2>/dev/null && exit 1; {START}",
        pytest.param("""printf '#!/bin/sh\\nexec "$@"' | sbatch --quiet --wait /dev/stdin""", marks=needs_slurm),
        pytest.param("./sbatch-worker.sh", marks=needs_slurm),
    ],
)
def test_commands_of_several_kinds_start_workers(launcher):
    assert is_right(join(launcher))


def test_a_join_does_without_a_worker_that_stays_in_the_queue():
    assert is_right(join(f'mkdir first 2>/dev/null && {{ {NEVER} "$@"; }}; {START}')) and not processes()


def test_a_command_that_does_not_work_is_quoted():
    job = join("srun --partition=nowhere" if SLURM else "./nowhere", stderr=subprocess.PIPE, text=True)
    reason = job.communicate(timeout=120)[1].splitlines()[-1]
    assert job.returncode == 1 and "has started no worker" in reason and ("Invalid partition" if SLURM else "not found") in reason


@pytest.mark.parametrize("end", ["SIGTERM", "SIGKILL"])
def test_queued_workers_end_with_the_command(end):
    job = join(f"touch queued.$$; {NEVER}")
    until(lambda: len(queue() if SLURM else list(pathlib.Path().glob("queued.*"))) >= 4)
    job.send_signal(signal.Signals[end])
    assert job.wait() != 0
    until(lambda: not processes() and not queue())


@needs_slurm
def test_the_example_for_sbatch_leaves_the_queue():
    job = join("./sbatch-worker.sh", "--workers", "8", "--rounds", "1000")  # There is room for four.
    until(lambda: len(queue()) == 8)
    job.kill()
    job.wait()
    until(lambda: not processes())
    assert not subprocess.check_output(["squeue", "--noheader", "--states=PENDING,RUNNING"])


def test_a_command_that_only_submits_is_not_repeated_at_once():
    job = join("echo >>submitted", "--round-timeout", "15s", stderr=subprocess.PIPE, text=True)
    assert "the scheduler has not started them" in job.communicate(timeout=120)[1]
    assert len(pathlib.Path("submitted").read_text().splitlines()) == 4


def test_three_kills_for_memory_end_the_job_with_the_scheduler_s_words():
    pathlib.Path("p.py").write_text(
        "import os, time\ndef step(r):\n"
        + ("    held = b'x' * (600 << 20)\n    time.sleep(100)\n" if SLURM else "    os.kill(int(os.environ['WORKER']), 9)\n")
    )
    stand_in = """f() { sh -c 'WORKER=$$ exec "$@"' - "$@" || { echo task 0: Out Of Memory >&2; exit 1; }; }; f"""
    with pytest.raises(lockstep.Failed, match=r"3 workers in a row.*killed for its memory.*(memory limit|Out Of Memory)"):
        lockstep.run("p.py", out="out", workers=1, launcher="srun -n1 --mem=300M" if SLURM else stand_in, round_timeout="90s")


def test_a_python_program_runs_and_sees_no_secret(monkeypatch):
    monkeypatch.setenv("LOCKSTEP_SECRET", "a1" * 32)
    pathlib.Path("p.py").write_text(
        "import os, pyarrow\n"
        "def step(r):\n"
        "    assert not {'LOCKSTEP_TICKET', 'LOCKSTEP_SECRET'} & set(os.environ)\n"
        "    r.write(pyarrow.table({'n': [r.all_reduce(1, 'sum')]}))\n"
    )
    assert lockstep.run("p.py", out="out", workers=3, launcher=START).dataset().to_table()["n"].to_pylist() == [3, 3, 3]


@needs_slurm
@pytest.mark.parametrize("line", ["sbatch --wait annotate.sbatch", "snakemake --cores 1", "nextflow run main.nf"])
def test_an_example_joins(line):
    if not shutil.which(line.split()[0]):
        pytest.skip("it is not installed")
    assert is_right(subprocess.Popen(line.split()))


def open_ports():
    """Returns those on which the command and its services listen for other machines."""
    sockets = set()
    for pid in pids("run") + pids("coordinator") + pids("rendezvous") + pids("relay"):
        for descriptor in pathlib.Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                sockets.add(os.readlink(descriptor))
    rows = [line.split() for table in pathlib.Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
    listening = [row[1].split(":") for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets]
    return {int(port, 16) for host, port in listening if host != "0100007F"}


@pytest.fixture
def ports():
    """Seven in a row, below those that the kernel gives out. A service can share them with their holders."""
    for first in range(12000, 16000, 7):
        with contextlib.ExitStack() as holders:
            try:
                for port in range(first, first + 7):
                    holder = holders.enter_context(socket.socket())
                    holder.bind(("", port))
                    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            except OSError:
                continue
            yield set(range(first, first + 7))
            return


SHUFFLES_AND_WAITS = """# lockstep-input:
import os, time, pyarrow as pa
def step(r):
    if r.number == 1:
        r.shuffle(pa.table({"k": range(8000), "v": [os.urandom(1000) for _ in range(8000)]}), "k")
        return True
    open("waiting", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.01)
"""


def test_services_listen_only_from_the_first_port_on_and_no_row_passes_the_coordinator(ports, monkeypatch):
    monkeypatch.setitem(globals(), "ORDINARY", {})  # That user may have no Python.
    os.mkdir("home")
    pathlib.Path("home/program.py").write_text(SHUFFLES_AND_WAITS)
    flags = ["--out", "out", "--workers", "2", "--memory", "1GiB", "--first-port", str(min(ports))]
    job = command("run", "home/program.py", *flags, "--launcher", f">/dev/null 2>&1 {START}")
    try:
        until(lambda: os.path.exists("waiting") and len(open_ports()) >= 4)  # Three are kept for later coordinators.
        assert open_ports() <= ports
        counts = dict(line.split(":") for line in pathlib.Path(f"/proc/{pids('coordinator')[0]}/io").read_text().splitlines())
        assert int(counts["wchar"]) < 1 << 20
    finally:
        pathlib.Path("go").touch()
    assert job.wait(300) == 0
