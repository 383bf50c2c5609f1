"""The model of the main job: fewer and smaller workers, in dilated time. docs/benchmarks.md says what it shows."""

import contextlib
import dataclasses
import json
import math
import os
import pathlib
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator

from bench import Bench, Data, Failure, build_dilated
from yardsticks import CORES_PER_GIB, FULL_SIZE, times_of, traffic, usage

# The main job's rows for each worker, and its files and row groups as lockstep gen writes them.
SHARE, VARIANT_FILES, SAMPLE_FILES, GROUP_BYTES = 6_000_000, 4096, 900, 8 << 20

# The cores are watched in spans of so many of the job's seconds, and count as full from this load.
SPAN, FULL = 0.25, 0.9
# A run is short of CPU if they are full for more than this share of it. journal/the-model.md has what that does to its time.
MOST_FULL = 0.1


@dataclasses.dataclass(frozen=True)
class Model:
    """All but shrink and cores are as at full size."""

    workers: int = 64
    shrink: int = 16  # a worker has so many times less of the rows, the link and the CPU
    cores: int = 24  # that it would need in real time
    mbit: int = 625
    burst: int = 0  # bytes
    gib: int = 8
    flags: tuple = ()
    faults: float = 0  # when one worker dies and another turns slow, as a share of a clean run's time

    @property
    def data(self) -> Data:
        rows, part = SHARE // self.shrink, self.workers / FULL_SIZE
        files = ("--variant-files", round(VARIANT_FILES * part), "--sample-files", round(SAMPLE_FILES * part))
        return Data(rows * self.workers, samples=max(rows * self.workers * 3 // 20, 2 * rows),  # gen --share needs the latter
                    flags=("--share", rows, *files, "--group-bytes", GROUP_BYTES // self.shrink))


@contextlib.contextmanager
def hollow_store(bench: Bench, model: Model, env: dict, totals: dict) -> Iterator[list[dict]]:
    """Gives the settings that lead to the store with S3's waits, and without. Afterwards totals has its counts of requests."""
    command = [build_dilated(None, "bench/hollow", model.shrink, model.workers), "-dir", bench.bucket,
               "-shrink", str(model.shrink), "-limit-share", str(model.workers / FULL_SIZE)]
    with subprocess.Popen(command, env=bench.env | env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as store:
        urls = [store.stdout.readline().strip() for _ in range(2)]
        if not all(urls):
            raise Failure("the model's store did not start")
        yield [{"AWS_ENDPOINT_URL_S3": url, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": "bench-secret",
                "AWS_SESSION_TOKEN": ""} for url in urls]
        totals.update(json.loads(store.communicate()[0]))


def idle_ticks() -> tuple[int, int]:
    """The ticks for which the cores that we may use have been idle, and all of their ticks."""
    ours = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    rows = [list(map(int, ticks[:8])) for name, *ticks in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()) if name in ours]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


@contextlib.contextmanager
def watching_cores(span: float) -> Iterator[dict[float, float]]:
    """Gives the load of the cores in each span of seconds, by the time at which it ends."""
    loads, done = {}, threading.Event()

    def watch() -> None:
        before = idle_ticks()
        while not done.wait(span):
            now = idle_ticks()
            loads[time.time()], before = 1 - (now[0] - before[0]) / max(now[1] - before[1], 1), now

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield loads
    finally:
        done.set()
        watcher.join()


def run(bench: Bench, model: Model, faults: list[dict]) -> tuple[dict, list[dict]]:
    """Runs a job and verifies it. Returns its figures, as at full size, and its events."""
    bench.prepare(model.data)
    factor = bench.options.dilation or math.ceil(model.cores / len(os.sched_getaffinity(0)))
    if (bench.options.against if bench.old and os.path.isfile(bench.options.against) else bench.options.binary) or bench.options.shrink != 1:
        raise Failure("the model is built from source at its own size, so it takes a commit and no --shrink")
    lockstep = build_dilated(bench.options.against if bench.old else None, "cmd/lockstep", model.shrink, model.workers)
    files = pathlib.Path(tempfile.mkdtemp(prefix=f"{bench.seed}-", dir=bench.options.keep or bench.dir))
    tables = ["--left", "s3://bench/data/variants", "--right", "s3://bench/data/samples", "--on", bench.data.on, "--out", "s3://bench/out"]
    command = [lockstep, "join", *tables, "--workers", model.workers, "--cloud", "aws", "--recheck", "never", "--memory", f"{model.gib}GiB",
               "--link-rate", f"{model.mbit / model.shrink}mbit", "--link-burst", model.burst // model.shrink,
               "--nat-timeout", f"{300 * factor}s",  # which the kernel counts
               "--report", files / "report", "--events", files / "events", *model.flags, *bench.options.flags.split()]
    if faults:
        (files / "faults").write_text(json.dumps({"seed": bench.seed, "faults": faults}))
        command += ["--faults", files / "faults"]
    since, requests = int(time.time()), {}
    clock = {"DILATE": f"{factor},{since}"}
    with hollow_store(bench, model, clock, requests) as (slow, plain):
        with watching_cores(SPAN * factor) as loads:
            bench.run(command, clock | slow, factor)
        bench.run([bench.lockstep, "verify", *tables], plain)
    report = json.loads((files / "report").read_text())
    events = [json.loads(line) for line in (files / "events").read_text().splitlines()]
    # Building the lab and taking it down are no part of the job.
    began, ended = (since + (at.timestamp() - since) * factor for at in (min(times_of(events, "launched")), max(times_of(events, "committed"))))
    during = [load for at, load in loads.items() if began < at <= ended]
    full = sum(load >= FULL for load in during) / len(during)
    moved = traffic(model, report)
    figures = {"seed": bench.seed, "job": report["wall_seconds"], "replaced": report["replacements"],
               "out_mb": report["bytes_out"] * model.shrink / model.workers / 1e6, "worker_cpu": report["worker_cpu_seconds"],
               "rounds": report["rounds_saved"], "took": "/".join(f"{r['saved'] - r['opened']:.1f}" for r in report["rounds"]),
               **moved, **{name: moved[name] * model.shrink for name in ("direct_mb", "store_mb")},
               "forwarded_mb": report["bytes_forwarded"] * model.shrink / model.workers / 1e6, **usage(model, report, requests),
               "dilation": factor, "load": sum(during) / len(during), "cores_full": full}
    if full > MOST_FULL:
        figures["SHORT_OF_CPU"] = "raise--dilation"
    if bench.options.keep:
        figures["files"] = files
    return figures, events


def modelled(model: Model) -> Callable[[Bench], dict]:
    """With faults, one worker dies and another's link falls to a tenth, timed by the last clean run of the same version."""
    clean = dataclasses.replace(model, faults=0)

    def clean_side(bench: Bench) -> dict:
        figures, events = run(bench, clean, [])
        figures["work"] = bench.clean_seconds[bench.old, clean] = (max(times_of(events, "saved")) - min(times_of(events, "started"))).total_seconds()
        return figures

    def faulty_side(bench: Bench) -> dict:
        if (bench.old, clean) not in bench.clean_seconds:
            clean_side(bench)
        at = model.faults * bench.clean_seconds[bench.old, clean]
        when = {"on": {"event": "started"}, "at": f"{at:.3f}s"}
        figures, events = run(bench, model, [when | {"do": "kill-silently"}, when | {"do": "slow", "rate": f"{model.mbit / model.shrink / 10}mbit"}])
        if sum(hit < max(times_of(events, "saved")) for hit in times_of(events, "fault")) != 2:
            raise Failure("the faults did not hit their workers before the last round was saved")
        return figures | {"at": at}

    return faulty_side if model.faults else clean_side


def congested(workers: int = 36, starved: int = 0, deaths: tuple[str, ...] = ()) -> Callable[[Bench], dict]:
    """A stand-in for the main job on many machines, in real time. Its links are said to have 200 Mbit/s, and have 64, or 24 if starved.
    A replacement's has all 200, so deaths look cheaper than they are."""
    model = Model(workers=workers, cores=1, mbit=200, gib=3)
    rates = [24 if 0 <= rank - workers // 2 < starved else 64 for rank in range(workers)]
    faults = [{"do": "slow", "rate": f"{mbit / model.shrink}mbit", "ranks": [rank]} for rank, mbit in enumerate(rates)]
    faults += [{"on": {"event": "started"}, "at": at, "do": "kill-silently"} for at in deaths]
    return lambda bench: run(bench, model, faults)[0]
