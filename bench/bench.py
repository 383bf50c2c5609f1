"""The workbench: programs, a place for data, an S3 server, and a stopwatch."""

import concurrent.futures
import contextlib
import dataclasses
import functools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parent
BUILD = ROOT / "build" / "bench"
TICKS = os.sysconf("SC_CLK_TCK")

# How much of the model of AWS a run has. The proxy alone can stand before any version of lockstep.
CLOUD, STORE, NONE = MODELS = "cloud", "store", "none"

OLD = "@old"  # ends the name of a side that --against ran


class Failure(Exception):
    """A run that gave no right answer in time."""


@dataclasses.dataclass(frozen=True)
class Data:
    """A pair of tables, as lockstep gen makes them."""

    variants: int
    keys: str = ""  # the workload's own shape
    s3: bool = False
    workload: str = "nightly"
    samples: int = 0  # by default, three to twenty variants
    flags: tuple = ()  # more for gen

    @property
    def on(self):
        return "chrom,pos,ref,alt" if self.workload == "alleles" else "sample_id"


def go_build(output, package, where, *flags):
    env = dict(os.environ, CGO_ENABLED="0")
    subprocess.run(["go", "build", "-buildvcs=false", *flags, "-o", output, package], cwd=where, env=env, check=True)
    return output


@contextlib.contextmanager
def source_of(commit: str) -> Iterator[pathlib.Path]:
    """Each version brings its own lab. If ports/ has a patch for the commit, that gives it today's model."""
    name = subprocess.run(["git", "rev-parse", f"{commit}^{{commit}}"], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    source = BUILD / f"_{name}"  # Go's cache goes by the path, and ./... passes over this one.
    source.mkdir(parents=True, exist_ok=True)
    try:
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, stdout=subprocess.PIPE, check=True)
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
        for port in (HERE / "ports").glob("*.patch"):
            if name.startswith(port.stem):
                subprocess.run(["patch", "-s", "-p1", "-i", port], cwd=source, check=True)
        yield source
    finally:
        shutil.rmtree(source)


def build_commit(commit):
    with source_of(commit) as source:
        return go_build(BUILD / f"lockstep-{commit}", "./cmd/lockstep", source)


@functools.cache
def build_dilated(commit: str | None, package: str, shrink: int, workers: int) -> pathlib.Path:
    """Builds a package of a commit, or of this checkout, with the overlay of bench/dilate."""
    with source_of(commit) if commit else contextlib.nullcontext(ROOT) as source, tempfile.TemporaryDirectory() as overlay:
        subprocess.run(["go", "run", "./bench/dilate", f"-shrink={shrink}", f"-workers={workers}", source, overlay], cwd=ROOT, check=True)
        output = BUILD / f"{os.path.basename(package)}-{commit or 'here'}-{workers}-by-{shrink}"
        return go_build(output, f"./{package}", source, f"-overlay={overlay}/overlay.json")


@functools.cache
def join_flags(lockstep: str | pathlib.Path) -> set[str]:
    """The flags that a version's join has."""
    printed = subprocess.run([lockstep, "join", "--help"], stdout=subprocess.PIPE, text=True, check=True).stdout
    return set(re.findall(r"^ +(?:-\w, )?(--[\w-]+)", printed, re.MULTILINE))


def recheck(lockstep: str | pathlib.Path, when: str = "never") -> list[str]:
    """The yardsticks stand for Amazon's S3, whose files need no recheck. A version without the flag gets none."""
    return ["--recheck", when] if "--recheck" in join_flags(lockstep) else []


def dollars(gb_seconds, reads, writes):
    """At list prices: a GB-second of Lambda, a read from S3 and a write."""
    return gb_seconds * 0.0000166667 + reads * 0.0000004 + writes * 0.000005


def busy_seconds():
    """The CPU time of the whole machine. Unlike a process's own account, it has the
    kernel's work on packets, and workers that were killed."""
    user, nice, system, _, _, irq, softirq = map(int, pathlib.Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / TICKS


def children_of(pid):
    return [int(child) for path in pathlib.Path(f"/proc/{pid}").glob("task/*/children") for child in path.read_text().split()]


def process_seconds(pid):
    """The CPU time of a process and its living children."""
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS + sum(map(process_seconds, children_of(pid)))


def size_of(directory):
    return sum(path.stat().st_size for path in directory.glob("*.parquet"))


def remove(directory):
    """One thread takes seconds to free the pages of a large table."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.map(os.unlink, directory.rglob("*.parquet"))
    shutil.rmtree(directory, ignore_errors=True)


class Bench(contextlib.ExitStack):
    """Owns everything that a benchmark sets up, and takes it down at the end."""

    def __init__(self, options):
        super().__init__()
        self.options = options
        self.env = dict(os.environ)
        self.server = None
        self.proxy = None
        self.clean_reports = {}  # the last of each join without faults
        self.clean_seconds = {}  # the same for the yardsticks: how long its workers worked
        self.running = set()  # commands, each in a process group of its own
        self.old = False  # whether it is the turn of --against
        self.timeout = options.timeout  # of a command, in seconds
        self.data = None
        self.seed = None
        self.dir = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=options.dir)))
        # The S3 server keeps objects as files, so a name is the same bytes in both stores.
        self.bucket = self.dir / "buckets" / "bench"
        self.bucket.mkdir(parents=True)
        self.callback(remove, self.bucket)

    @functools.cached_property
    def lockstep(self):
        """This checkout's, which makes the data, checks the answers and models the store."""
        return go_build(BUILD / "lockstep", "./cmd/lockstep", ROOT)

    @property
    def timed(self):
        return self.against if self.old else self.options.binary or self.lockstep

    @functools.cached_property
    def against(self):
        other = self.options.against
        return os.path.abspath(other) if os.path.isfile(other) else build_commit(other)

    @functools.cached_property
    def baseline(self):
        return self.options.baseline or build_commit((HERE / "baseline").read_text().strip())

    @functools.cached_property
    def python(self):
        """A Python that has the rivals, installed into the build directory if this one lacks them."""
        private = BUILD / "python" / "bin" / "python"
        for python in (sys.executable, private):
            probe = [python, "-c", "import duckdb, polars, pyarrow, pyspark"]
            if os.path.exists(python) and subprocess.run(probe, capture_output=True, check=False).returncode == 0:
                return python
        subprocess.run([sys.executable, "-m", "venv", BUILD / "python"], check=True)
        subprocess.run([private, "-m", "pip", "install", "-q", "-r", HERE / "rivals" / "requirements.txt"], check=True)
        return private

    def start_s3(self):
        program = ROOT / "bin" / "versitygw"
        if not program.exists():
            go_build(program, "github.com/versity/versitygw/cmd/versitygw", ROOT / "test" / "tools" / "versitygw")
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        self.server = subprocess.Popen(
            [program, "--access", "bench", "--secret", "bench-secret", "--port", f"127.0.0.1:{port}",
             "--quiet", "--keep-alive", "posix", self.bucket.parent], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.callback(self.server.wait)
        self.callback(self.server.kill)
        self.env.update(AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{port}", AWS_REGION="us-east-1", AWS_SESSION_TOKEN="",
                        AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY="bench-secret")
        for _ in range(300):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                return
            time.sleep(0.1)
        raise Failure("the S3 server does not listen")

    @contextlib.contextmanager
    def modelled_store(self, limit_share=1, totals=None, refuse=0):
        """Gives the settings that lead to the S3 server through the model of S3. Each run has
        a proxy of its own, so that a write which one gave up cannot land in the next.
        Afterwards totals has the model's counts of requests."""
        command = [self.lockstep, "store-model", "--server", self.env["AWS_ENDPOINT_URL_S3"], "--limit-share", str(limit_share),
                   "--refuse", str(refuse)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as proxy:
            self.proxy = proxy
            try:
                endpoint = proxy.stdout.readline().strip()
                if not endpoint:
                    raise Failure("the model of S3 did not start")
                yield {"AWS_ENDPOINT_URL_S3": endpoint}
            finally:
                proxy.terminate()
                self.proxy = None
            if totals is not None:
                totals.update(json.load(proxy.stdout))

    def model(self, wanted):
        """The model for a side that wants one. Another version may have no --cloud, so then neither side gets it."""
        model = self.options.model or wanted
        return STORE if model == CLOUD and self.options.against else model

    def store_seconds(self):
        parts = {"s3cpu": self.server, "modelcpu": self.proxy}
        return {name: process_seconds(part.pid) for name, part in parts.items() if part}

    def url(self, name, s3=False):
        if not s3:
            return str(self.bucket / name)
        if not self.server:
            self.start_s3()
        return f"s3://bench/{name}"

    def tables(self, s3=False, out="out"):
        return ["--left", self.url("data/variants", s3), "--right", self.url("data/samples", s3),
                "--on", self.data.on, "--out", self.url(out, s3)]

    def rows(self, data):
        return int(data.variants / self.options.shrink)

    def forget_data(self):
        self.data = None

    def prepare(self, data):
        """Makes the tables unless they are there, and clears the place for the output."""
        remove(self.bucket / "out")
        if self.data == data:
            return
        remove(self.bucket / "data")
        self.data, self.seed, rows = None, random.randrange(10**6), self.rows(data)
        self.run([self.lockstep, "gen", "--out", self.url("data", data.s3), "--variants", rows,
                  "--samples", data.samples or rows * 3 // 20, "--workload", data.workload,
                  "--keys", data.keys, "--seed", self.seed, *data.flags])
        self.data = data

    def verify(self, *flags, out="out"):
        """Checks the output, and returns the seconds that took."""
        began = time.monotonic()
        self.run([self.lockstep, "verify", *self.tables(out=out), *flags])
        return time.monotonic() - began

    def run(self, command, env=None, dilation=1):
        """Runs a command that must succeed, and returns what it printed."""
        with subprocess.Popen([str(word) for word in command], env=self.env | (env or {}), text=True,
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              start_new_session=True) as process:
            self.running.add(process)
            try:
                output, errors = process.communicate(timeout=self.timeout * dilation)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                raise Failure(f"after {self.timeout:g} s: {last_line(process.communicate()[1])}") from None
            finally:
                self.running.discard(process)
        if process.returncode != 0:
            print(errors[-4000:], file=sys.stderr)
            raise Failure(last_line(errors))
        return output

    def interrupt(self):
        """Ends the commands that other threads are waiting for."""
        for process in list(self.running):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    def time(self, command, env=None):
        """Returns a command's output, and its seconds on the clock and on the CPUs.
        The S3 server's are counted apart, and so are those of a model that runs by itself."""
        wall, busy, before = time.monotonic(), busy_seconds(), self.store_seconds()
        output = self.run(command, env)
        store = {name: seconds - before[name] for name, seconds in self.store_seconds().items()}
        figures = {"wall": time.monotonic() - wall, "cpu": busy_seconds() - busy - sum(store.values())}
        return output, figures | {name: seconds for name, seconds in store.items() if seconds > 0.5}


def last_line(text):
    return text.strip().rpartition("\n")[2][:200]
