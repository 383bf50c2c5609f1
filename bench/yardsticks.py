"""The slice of the main job, and what one fault costs. They time any version of lockstep, so
they read only the parts of its report and events that are meant to last."""

import contextlib
import dataclasses
import datetime
import json
import os
import pathlib
import statistics
import tempfile
from collections.abc import Callable

from bench import OLD, Bench, Data, Failure, dollars, join_flags, recheck, remove

WORKERS, FULL_SIZE = 16, 1000
CORES_PER_GIB = 1024 / 1769  # on Lambda


@dataclasses.dataclass(frozen=True)
class Job:
    """A join on workers that start at once."""

    data: Data
    mbit: int
    limit_share: float | None  # of a prefix's requests, with S3's waits; None for a store that answers at once
    flags: tuple = ()
    gib: int = 8
    workers: int = WORKERS
    recheck: str = "never"
    any_order: bool = False  # a version without the flag runs as it is, and its line says so


SLICE = Job(Data(6_000_000 * WORKERS, s3=True), 625, WORKERS / FULL_SIZE)
BURST = dataclasses.replace(SLICE, flags=("--link-burst", "300MiB"))
STEPS = dataclasses.replace(BURST, flags=(*BURST.flags, "--link-step", "100ms"))
REUSED = dataclasses.replace(SLICE, flags=("--link-burst", "150MiB"))
COLD = dataclasses.replace(SLICE, flags=("--cold-start", "2.4s"))
GIGABYTE = Job(Data(20_000_000, s3=True), 120, None)
SHUFFLED = dataclasses.replace(GIGABYTE, flags=("--plan", "shuffle"))
# A worker loads its partition in about a second. In its shortest life it writes several of S3's least parts, which the server enforces.
LONG = Job(Data(28_000_000, s3=True, samples=400_000), 16, 1, gib=1, workers=8)

# When a fault begins, as a share of a clean run's time from the first started worker to the last saved round.
MOMENTS = {"early": 0.1, "half": 0.5, "late": 0.8}


def with_memory(job, gib):
    """The job on smaller workers, with the CPU that Lambda gives them."""
    return dataclasses.replace(job, gib=gib, flags=(*job.flags, "--cores", round(gib * CORES_PER_GIB, 2)))


def fewer_sides(job):
    """A job that asks for 20 workers and gets 14, beside one that asks for 14."""
    return {name + suffix: clean(dataclasses.replace(job, workers=asked, flags=(*job.flags, "--concurrency", 14, "--topology", topology)))
            for suffix, topology in (("", "full"), ("-grid", "grid")) for name, asked in (("clean", 14), ("short", 20))}


def faults_of(job):
    """Each lasts for the workers that it hits, but not for their replacements."""
    cores = min(job.gib * CORES_PER_GIB, os.cpu_count() / WORKERS)
    slow = {"do": "slow", "rate": f"{job.mbit / 10}mbit"}
    return {
        "link": slow,
        "3links": slow | {"count": 3},
        "4links": slow | {"count": 4},
        "cpu": {"do": "throttle", "cores": cores / 10},
        "loss": {"do": "lose", "loss": 0.3, "from": ["store"]},
        "death": {"do": "kill-silently"},
        "5deaths": {"do": "kill-silently", "count": 5},
        "every2s": {"do": "kill-silently", "every": "2s", "times": 150},
        "freeze": {"do": "freeze"},
        "nostore": {"do": "cut-off", "from": ["store"]},
    }


def run(bench, job, faults=()):
    """Runs a job and verifies it. Returns its figures and its events. It may run beside
    others on the same data, so it has an output of its own."""
    bench.prepare(job.data)
    wanted = {"--any-order"} if job.any_order else set()
    lacking = (wanted | ({"--recheck"} if job.recheck != "never" else set())) - join_flags(bench.timed)
    with contextlib.ExitStack() as cleanup:
        files = pathlib.Path(tempfile.mkdtemp(prefix=f"{bench.seed}-", dir=bench.options.keep or bench.dir))
        out = f"out-{files.name}"
        cleanup.callback(remove, bench.bucket / out)
        command = [bench.timed, "join", *bench.tables(True, out), "--workers", job.workers, "--link-rate", f"{job.mbit}mbit", *job.flags,
                   "--memory", f"{job.gib}GiB", "--report", files / "report", "--events", files / "events",
                   *recheck(bench.timed, job.recheck), *(wanted - lacking), *bench.options.flags.split()]
        if faults:
            (files / "faults").write_text(json.dumps({"seed": bench.seed, "faults": faults}))
            command += ["--faults", files / "faults"]
        requests = {}
        with bench.modelled_store(job.limit_share, requests) if job.limit_share else contextlib.nullcontext() as env:
            bench.run(command, env)
        bench.verify(out=out)
        report = json.loads((files / "report").read_text())
        events = [json.loads(line) for line in (files / "events").read_text().splitlines()]
    figures = {"seed": bench.seed, "job": report["wall_seconds"], "replaced": report["replacements"],
               "out_mb": report["bytes_out"] / job.workers / 1e6, "worker_cpu": report["worker_cpu_seconds"],
               "rounds": report["rounds_saved"], "took": "/".join(f"{r['saved'] - r['opened']:.1f}" for r in report["rounds"]),
               **traffic(job, report)}
    if lacking:
        figures["without"] = ",".join(sorted(lacking))
    if bench.options.keep:
        figures["files"] = files
    return figures | (usage(job, report, requests) if requests else {}), events


def traffic(job, report):
    """A worker's megabytes, and the percentage of all that second copies took between workers. What they
    read from the store, and files that were discarded, show in store_mb, against a run that had none."""
    direct, stored = report["bytes_direct"], report["store_bytes_read"] + report["store_bytes_written"]
    copied = report["notes"].get("second_copies", {}).get("bytes", 0)
    return {"direct_mb": direct / job.workers / 1e6, "store_mb": stored / job.workers / 1e6, "copies_pct": 100 * copied / (direct + stored)}


def usage(job, report, requests):
    """Requests for each worker, with the coordinator's, as the model of S3 counted them. The cost is
    that of 1,000 such workers for the whole of the job's time, and S3 charges nothing for a refusal."""
    each = {name: requests[name] / job.workers for name in ("reads", "writes", "refused")}
    return {"requests": sum(each.values()), **each, "stalls": requests["stalled"],
            "usd": FULL_SIZE * dollars(job.gib * report["wall_seconds"], each["reads"], each["writes"])}


def times_of(events, kind):
    return [datetime.datetime.fromisoformat(event["time"]) for event in events if event["event"] == kind]


def clean(job):
    def side(bench):
        bench.clean_seconds.pop((bench.timed, job), None)
        figures, events = run(bench, job)
        figures["work"] = (max(times_of(events, "saved")) - min(times_of(events, "started"))).total_seconds()
        bench.clean_seconds[bench.timed, job] = figures["work"]
        return figures

    return side


def faulty(job, fault, moment):
    """The job with one fault, timed by the last clean run of the same version."""

    def side(bench):
        if (bench.timed, job) not in bench.clean_seconds:
            raise Failure("there is no clean run to time the fault by")
        at = moment * bench.clean_seconds[bench.timed, job]
        figures, events = run(bench, job, [{"on": {"event": "started"}, "at": f"{at:.3f}s", **fault}])
        hits = [event for event in events if event["event"] == "fault" and event["reason"] == fault["do"]]
        hits = hits[:1] if "every" in fault else hits
        if len(hits) != fault.get("count", 1) or max(times_of(hits, "fault")) > max(times_of(events, "saved")):
            raise Failure("the fault did not hit its workers before the last round was saved")
        return figures | {"at": at}

    return side


def short_lived(job: Job, lives: int) -> Callable[[Bench], dict]:
    """The job with workers that live for a part of the last clean run of the same version."""

    def side(bench: Bench) -> dict:
        if (bench.timed, job) not in bench.clean_seconds:
            clean(job)(bench)
        life = bench.clean_seconds[bench.timed, job] / lives
        return run(bench, dataclasses.replace(job, flags=(*job.flags, "--lifetime", f"{life:.1f}s")))[0] | {"life": life}

    return side


def fault_sides(job):
    return {"clean": clean(job)} | {
        f"{name}-{when}": faulty(job, fault, moment) for name, fault in faults_of(job).items() for when, moment in MOMENTS.items()}


def fault_table(name, runs):
    """The median seconds that each fault adds to the same version's clean median, and in brackets the most."""
    seconds = {side: [run["job"] for run in tried if run] for side, tried in runs.items()}
    versions = [version for version in ("", OLD) if seconds.get("clean" + version)]
    usual = {version: statistics.median(seconds["clean" + version]) for version in versions}

    def cell(side, version):
        more = [job - usual[version] for job in seconds.get(side + version, [])]
        words = [f"{statistics.median(more):+.1f}"] if more else []
        if len(more) > 1:
            words.append(f"({max(more):+.1f})")
        if failed := runs.get(side + version, []).count(None):
            words.append(f"{failed} FAILED")
        return " ".join(words)

    columns = [(when, version) for version in versions for when in MOMENTS]
    faults = dict.fromkeys(side.partition("-")[0] for side in runs if "-" in side)
    rows = [["", *(when + version for when, version in columns)],
            *([fault, *(cell(f"{fault}-{when}", version) for when, version in columns)] for fault in faults)]
    widths = [max(map(len, column)) for column in zip(*rows)]
    title = f"# {name}: seconds more than " + ", ".join(f"clean{version}={usual[version]:.2f}" for version in versions)
    return "\n# ".join([title, *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)])
