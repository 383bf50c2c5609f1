"""Ways to do one run. Each function here returns a side: a function from a Bench to figures."""

import contextlib
import dataclasses
import json
import os
import random
import statistics

from bench import CLOUD, HERE, NONE, ROOT, STORE, Failure, dollars, remove, size_of


def faults_flag(bench, faults):
    if not faults:
        return []
    path = bench.dir / "faults.json"
    path.write_text(json.dumps({"seed": bench.seed or 0, "faults": faults}))
    return ["--faults", path]


def join(data, workers, *flags, faults=None, baseline=False, model=CLOUD, show=(), shape=()):
    """Lockstep's join. Wall is the whole command, with building the lab and taking it
    down. Job is from before the first worker is launched to the committed output.
    Faults is a list, or a function from the report of a run without faults to one.
    Shape is flags that change the result, and so go to verify too."""

    def side(bench):
        program, modelled = bench.baseline if baseline else bench.timed, bench.model(model)
        job = (program, data, workers, flags, modelled)
        if callable(faults) and job not in bench.clean_reports:
            join(data, workers, *flags, baseline=baseline, model=model)(bench)
        schedule = faults(bench.clean_reports[job]) if callable(faults) else faults
        s3 = data.s3 or modelled != NONE
        bench.prepare(dataclasses.replace(data, s3=s3))
        path = bench.dir / "report.json"
        command = [program, "join", *bench.tables(s3), "--workers", workers, "--concurrency", workers, "--report", path,
                   *(["--cloud", "aws"] if modelled == CLOUD else []), *flags, *shape, *faults_flag(bench, schedule)]
        with bench.modelled_store() if modelled == STORE else contextlib.nullcontext() as env:
            _, figures = bench.time(command + bench.options.flags.split(), env)
        figures["verify"] = bench.verify(*shape)
        report = json.loads(path.read_text())
        if not schedule:
            bench.clean_reports[job] = report
        elif any("kill" in fault["do"] for fault in schedule) and not report["replacements"]:
            raise Failure("the job was over before anyone was killed")
        figures = {"seed": bench.seed, "model": modelled, "job": report["wall_seconds"], **figures, "replaced": report["replacements"]}
        for more in show:
            figures.update(more(bench, report))
        return figures

    return side


def estimated(data, *flags, model=CLOUD):
    """A join after its own dry run. Ratio is the estimate over the measured time."""

    def side(bench):
        bench.prepare(dataclasses.replace(data, s3=True))
        path = bench.dir / "estimate.json"
        bench.run([bench.timed, "join", *bench.tables(True), *(["--cloud", "aws"] if model == CLOUD else []), "--dry-run", "--report", path,
                   *flags, *bench.options.flags.split()])
        planned = json.loads(path.read_text())
        estimate = planned["estimate"]

        def compare(_, report):
            return {"workers": report["workers"], "estimate": estimate["seconds"], "ratio": estimate["seconds"] / report["wall_seconds"],
                    "parts": "/".join(f"{estimate[part + '_seconds']:.1f}" for part in ("launch", "work", "wait")),
                    "plans": f"{planned['notes']['plan']}/{report['notes']['plan']}",
                    "out_ratio": estimate["bytes_written"] / report["bytes_out"]}

        return join(data, planned["workers"], *flags, model=model, show=[compare, phases, spilled])(bench)

    return side


def late_deaths(clean):
    """1% of the workers, rounded up, die silently three quarters into what was the longest round."""
    longest = max(clean["rounds"], key=lambda r: r["saved"] - r["opened"])
    # Against the median rank, since one slow request may have made that round twice as long.
    late = 0.75 * (statistics.median(longest["finished"]) - longest["opened"])
    return [{"on": {"event": "opened", "round": longest["round"]}, "at": f"{late:.3f}s", "do": "kill-silently", "share": 0.01}]


def tenth_of_cpu(clean):
    """Rank 2 gets a tenth of what Lambda gives it, or of its share of this machine if that is less."""
    cores = min(clean["memory_bytes"] / (1769 << 20), os.cpu_count() / clean["workers"])
    return [{"on": {"event": "started", "rank": 2}, "self": True, "do": "throttle", "cores": cores / 10}]


def phases(_, report):
    rounds = "/".join(f"{r['saved'] - r['opened']:.1f}" for r in report["rounds"])
    return {"launch": round(report["launch_seconds"], 2), "mesh": round(report["mesh_seconds"], 2), "rounds": rounds,
            "publish": round(report["publish_seconds"], 2)}


def stages(_, report):
    """When the median rank and the last one ended each stage of the last round."""
    notes = report.get("notes", {})
    ends = {s["stage"].replace(" ", "_"): f"{s['median']:.2f}/{s['last']:.2f}" for s in notes.get("stages", [])}
    return {"plan": notes.get("plan", "shuffle"), **ends, "out_mb": report["bytes_out"] / 1e6}


def link_budget(bench, report):
    read = size_of(bench.bucket / "data/variants") + size_of(bench.bucket / "data/samples")
    written = size_of(bench.bucket / "out")
    return {"in_gb": read / 1e9, "out_gb": written / 1e9, "sent_gb": report["bytes_direct"] / 1e9,
            "budget": 1.5 * (2 * read + written) / (report["workers"] * 625e6 / 8) + 5}


def layout(bench, _):
    """The output's size, and the share of its rows that a query for a 100 kb region need not read."""
    names = ("chromosome", "position") if bench.data.workload == "nightly" else ("chrom", "pos")
    skipped = bench.run([bench.python, HERE / "skipped.py", bench.url("out"), *names])
    return {"out_mb": size_of(bench.bucket / "out") / 1e6, "skipped": float(skipped)}


def balance(_, report):
    def peak(name):
        values = [rank[name] for rank in report["ranks"]]
        return max(values) / (statistics.mean(values) or 1)

    return {"ns_row": 1e9 * report["wall_seconds"] / report["rows_out"],
            "received": peak("received_bytes"), "wrote": peak("rows_out")}


def routes(_, report):
    sent = report["bytes_direct"] + report["bytes_forwarded"] + report["bytes_relayed"] or 1
    return {"links": report["links"], "messages": report["rendezvous_messages"] / report["workers"],
            "direct": report["bytes_direct"] / sent, "relayed": report["bytes_relayed"] / sent}


def frames(_, report):
    """Frames and writes for each ordered pair of ranks, and the workers' CPU time."""
    counts, pairs = report.get("frames", {}), max(report["workers"] * (report["workers"] - 1), 1)
    return {**{name: count / pairs for name, count in counts.items()}, "worker_cpu": report["worker_cpu_seconds"]}


def bill(_, report):
    gb_seconds = report["worker_seconds"] * report["memory_bytes"] / 2**30
    return {"reads": report["store_reads"], "writes": report["store_writes"],
            "usd": dollars(gb_seconds, report["store_reads"], report["store_writes"])}


def spilled(_: object, report: dict) -> dict:
    return {"spilled_mb": report["notes"].get("spilled", {}).get("bytes", 0) / 1e6, "saved": report["rounds_saved"], "reads": report["store_reads"]}


def redone(_, report):
    return {"redone": report["rounds_redone"]}


def collectives(workers, test, *flags, faults=None):
    """One of the messaging layer's own benchmarks, which check all that they move."""

    def side(bench):
        path = bench.dir / "report.json"
        bench.run([bench.timed, "bench", "collectives", "--workers", workers, "--tests", test, "--report", path,
                   "--scratch", bench.url("scratch"), *flags, *faults_flag(bench, faults), *bench.options.flags.split()])
        report = json.loads(path.read_text())
        figures = {"mesh": report["mesh_seconds"], "replaced": report["replacements"]}
        for result in report["notes"]["collectives"]:
            if result["test"] == "barrier":
                figures.update(barrier_ms=1e3 * result["median_seconds"], p99_ms=1e3 * result["p99_seconds"])
            elif result["test"].startswith("array-"):
                figures.update(job=result["median_seconds"], over_bound=1 / result["link_use"])
            elif "link_use" in result:
                figures["link_use"] = result["link_use"]
            else:
                figures["gb_s"] = result["bytes"] / result["median_seconds"] / 1e9
        figures.update(frames(bench, report))
        if test == "incast":
            peaks = [rank["peak_rss_bytes"] / 1e6 for rank in report["ranks"]]
            figures.update(receiver_mb=peaks[0], median_sender_mb=statistics.median(peaks[1:]), worst_sender_mb=max(peaks[1:]))
        return figures

    return side


def from_python(workers, test, megabytes, *flags):
    """A collective that a Python program calls, under the Python of the tests."""

    def side(bench):
        tools, path = ROOT / "build" / "python" / "bin", bench.dir / "figures.json"
        bench.run(["make", "-C", ROOT, tools / "pytest"])
        bench.run([bench.timed, "run", HERE / "python_program.py", "--workers", workers, "--args", f"{test} {megabytes} {path}",
                   "--out", bench.url("python"), *flags, *bench.options.flags.split()], {"LOCKSTEP_PYTHON": str(tools / "python")})
        remove(bench.bucket / "python")
        return json.loads(path.read_text())

    return side


def rival(script, data, *flags, show=(), shape=()):
    """Another engine on the same files. Job leaves out the time that it takes to start."""

    def side(bench):
        python = bench.python
        bench.prepare(data)
        output, figures = bench.time([python, HERE / "rivals" / script, bench.url("data/variants"),
                                      bench.url("data/samples"), data.on, bench.url("out"), bench.dir / "spill", *flags])
        bench.verify("--rows-only", *shape)
        for more in show:
            figures.update(more(bench, None))
        return {"seed": bench.seed, "job": float(output.split()[-1]), **figures}

    return side


def relatives(workers, reach, *flags):
    """The example of many small exchanges under the model of AWS, checked against union-find."""

    def side(bench):
        script, path = [bench.python, HERE / "pedigree.py"], bench.dir / "report.json"
        remove(bench.bucket / "out")
        if bench.data != ("pedigree", reach):
            remove(bench.bucket / "data")
            bench.data, bench.seed = ("pedigree", reach), random.randrange(10**6)
            bench.run([*script, "make", bench.url("data"), 50_000, reach, bench.seed])
        bench.run([bench.timed, "run", ROOT / "examples" / "relatives", "--args", bench.url("data", s3=True), "--out", bench.url("out", s3=True),
                   "--workers", workers, "--cloud", "aws", "--report", path, *flags, *bench.options.flags.split()])
        pairs = int(bench.run([*script, "check", bench.url("data"), bench.url("out")]))
        report = json.loads(path.read_text())
        (only,) = report["rounds"]
        return {"seed": bench.seed, "pairs": pairs, "exchanges": report["notes"]["exchanges"], "job": report["wall_seconds"],
                "round": only["saved"] - only["opened"], "requests": report["store_reads"] + report["store_writes"]}

    return side


def mpi(ranks, pair_bytes):
    """Open MPI's collectives over loopback TCP, with no NAT and no encryption."""

    def side(bench):
        program = bench.dir / "collectives"
        bench.run(["mpicc", "-O2", "-o", program, HERE / "rivals" / "collectives.c"])
        crowded = ["--mca", "mpi_yield_when_idle", 1, "--bind-to", "none"] if ranks > os.cpu_count() else []
        output = bench.run(["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", ranks, *crowded,
                            "--mca", "pml", "ob1", "--mca", "btl", "tcp,self", "--mca", "btl_tcp_if_include", "lo",
                            "--mca", "oob_tcp_if_include", "lo", program, pair_bytes])
        return json.loads(output)

    return side
