"""Looks for tables that cost more than they should.

    make cliffs                                        100 tables from seed 1, against DuckDB
    make cliffs FLAGS="--first 500 --count 20 --scale 0.2 --at-once 4"
    make cliffs FLAGS="--keep DIR 517 one-group"       a seed and a known table, left in DIR to be profiled
    make cliffs FLAGS="--plans --count 20"             on capped links, auto against both plans

A table grows until DuckDB needs 5 CPU-seconds for it, or with --plans until a worker's share of it
is 3 seconds of its link, unless writing it would take over 5 CPU-minutes.
Every answer is verified. The exit status is 1 if a goal is missed.
"""

import argparse
import concurrent.futures
import json
import math
import os
import pathlib
import random
import resource
import shutil
import signal
import statistics
import sys
import time

import drawn
from bench import Bench, Failure, remove, size_of

WORKERS, DUCKDB_SECONDS, LINK_SECONDS = 8, 5, 3
# A semi join reads only the keys of a wide table, which would take hours to grow that far.
WRITING_SECONDS = 300
# The most that each ratio may be: its median, and its worst.
GOALS = {"cpu": (1, 1.5), "size": (math.inf, 1.5), "read": (math.inf, math.inf), "auto": (math.inf, 1.25)}

# Prints the rows that a statement wrote, and the bytes that it read.
DUCKDB = """
import duckdb, sys
read = lambda: int(open('/proc/self/io').read().split()[1])
db, before = duckdb.connect(config={'threads': sys.argv[1], 'preserve_insertion_order': False, 'temp_directory': sys.argv[2]}), read()
db.execute('SET enable_progress_bar = false')
print(db.execute(sys.argv[3]).fetchone()[0], read() - before)
"""


class Trial:
    """One drawn join, in a process of its own, so that the CPU time of its children is all its own."""

    def __init__(self, bench, name):
        self.bench, self.name, self.join = bench, name, drawn.draw(name)
        self.data, self.out = bench.bucket / "data", bench.bucket / "out"
        self.sides = ["data/large", "data/small"][::-1 if self.join.swapped else 1]
        self.rng = random.Random(name)

    def grow(self, measure, goal):
        """Writes ever larger tables until they measure up to the goal, and returns the rows of the last."""
        options, width = self.bench.options, len(self.join.large.columns) + self.join.fan_out * len(self.join.small.columns)
        rows = options.rows or 1 << round(math.log2(2e5 * options.scale / width + 1000))
        while True:
            remove(self.data)
            began = time.process_time()
            drawn.write(self.join, rows, self.data)
            room = WRITING_SECONDS / (time.process_time() - began)
            short = goal * options.scale / measure()
            if short <= 1 or room < 2 or options.rows:
                return rows
            # In whole steps, so that a seed nearly always gives the same table again.
            rows = round(rows * 2 ** (min(math.ceil(2 * math.log2(min(1.1 * short, 16))), int(2 * math.log2(room))) / 2))

    def cpu(self, command):
        """Returns a command's output, and the CPU seconds of it and all that it started."""
        def used():
            return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        before = used()
        return self.bench.run(command), used() - before

    def duckdb(self):
        remove(self.out)
        left, right = (f"'{self.bench.url(side)}/*.parquet'" for side in self.sides)
        query = f"COPY (FROM {left} l {self.join.how} JOIN {right} r USING ({self.join.on})) TO '{self.out}' (FORMAT parquet, PER_THREAD_OUTPUT)"
        output, cpu = self.cpu([sys.executable, "-c", DUCKDB, WORKERS, self.bench.dir / "spill", query])
        rows, read = map(int, output.split())
        self.rival = {"rows": rows, "cpu": cpu, "size": size_of(self.out), "read": read}
        return cpu

    def lockstep(self, *flags, s3=False):
        """Returns the report of a verified join, with its CPU seconds."""
        def what(s3):
            left, right, out = (self.bench.url(name, s3) for name in [*self.sides, "out"])
            return ["--left", left, "--right", right, "--out", out, "--on", self.join.on, "--how", self.join.how]
        remove(self.out)
        path = self.bench.dir / "report.json"
        _, cpu = self.cpu([self.bench.options.binary, "join", *what(s3), "--report", path, *flags, *self.bench.options.flags.split()])
        self.bench.run([self.bench.options.binary, "verify", *what(False)])
        report = json.loads(path.read_text())
        if report["replacements"]:
            raise Failure(f"workers were replaced: {report['incidents']}")
        return report | {"cpu": cpu}

    def against_duckdb(self):
        rows, memory = self.grow(self.duckdb, DUCKDB_SECONDS), self.rng.choice(["2GiB", "8GiB"])
        # Whatever else the machine does only adds CPU time, so the two take turns and the least of each counts.
        least, reports = self.rival["cpu"], []
        for turn in range(self.bench.options.repeats):
            least = min(least, self.duckdb()) if turn else least
            reports.append(self.lockstep("--workers", WORKERS, "--memory", memory))
        report, self.rival["cpu"] = min(reports, key=lambda report: report["cpu"]), least
        if report["rows_out"] != self.rival["rows"]:
            raise Failure(f"{report['rows_out']} rows, where DuckDB has {self.rival['rows']}")
        # A footer for each worker is no cliff, however small the result.
        ours = {"cpu": report["cpu"], "size": report["bytes_out"], "read": report["store_bytes_read"]}
        ratios = {name: value / max(self.rival[name], 1 << 20 if name == "size" else 0) for name, value in ours.items()}
        return ratios, f"{report['cpu']:.1f} s and {report['bytes_out'] / 1e6:.0f} MB by {report['notes']['plan']} in {memory}, rows={rows}"

    def against_plans(self):
        pick = self.rng.choice
        workers, mbit, memory, s3 = pick([4, 9, 16]), pick([10, 20, 50, 100]), pick(["256MiB", "1GiB", "8GiB"]), pick([False, True])
        # The output crosses the links too.
        rows = self.grow(lambda: self.duckdb() and self.rival["read"] + self.rival["size"], LINK_SECONDS * workers * mbit * 1e6 / 8)
        reports = {plan: self.lockstep("--plan", plan, "--workers", workers, "--link-rate", f"{mbit}mbit", "--memory", memory, s3=s3)
                   for plan in ("auto", "lookup", "shuffle")}
        seconds, notes = {plan: report["wall_seconds"] for plan, report in reports.items()}, reports["auto"]["notes"]
        better = seconds["lookup"] if "keeps" in notes["plan_reason"] else min(seconds["lookup"], seconds["shuffle"])
        return {"auto": seconds["auto"] / better}, (
            f"{', '.join(f'{plan} {s:.1f} s' for plan, s in seconds.items())} on {workers} workers of {memory} at {mbit} Mbit/s"
            f"{' through S3' * s3}, rows={rows}; {notes['plan']}: {notes['plan_reason']}")


def attempt(options, name):
    """Returns a table's ratios, or None if it failed, and a line about it."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the data is removed
    with Bench(options) as bench:
        trial = Trial(bench, name)
        try:
            ratios, about = trial.against_plans() if options.plans else trial.against_duckdb()
            about = " ".join(f"{figure}={ratio:.2f}" for figure, ratio in ratios.items()) + "  " + about
        except Failure as failure:
            ratios, about = None, f"FAILED {failure}"
        if options.keep:
            shutil.move(trial.data, options.keep / name)
        return ratios, f"{name}: {about}\n    {trial.join}"


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SEED|KNOWN", help="only these; known are " + ", ".join(drawn.KNOWN))
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--at-once", type=int, default=1, help="tables; each may take 6 GB of memory")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size that tables grow to")
    parser.add_argument("--rows", type=int, help="of the large table, which then does not grow")
    parser.add_argument("--repeats", type=int, default=2, help="turns of DuckDB and Lockstep")
    # Shows where auto takes the slower plan. Off for its time; turn it on after changing the planner. No gain measured; see
    # journal/wrong-plan.md.
    parser.add_argument("--plans", action="store_true", help="time auto, lookup and shuffle on capped links")
    parser.add_argument("--binary", type=os.path.abspath, default="bin/lockstep")
    parser.add_argument("--flags", default="", help="more flags for every join")
    parser.add_argument("--dir", default="/dev/shm", help="where data goes")
    # Off, since tables take room. Set it to study a slow one.
    parser.add_argument("--keep", type=pathlib.Path, metavar="DIR", help="leave the tables there")
    parser.add_argument("--timeout", type=float, default=300, help="seconds after which a command counts as failed")
    return parser.parse_args()


def main():
    options, results = parse(), {}
    names = options.names or [str(options.first + i) for i in range(options.count)]
    with concurrent.futures.ProcessPoolExecutor(options.at_once, max_tasks_per_child=1) as pool:
        tried = {pool.submit(attempt, options, name): name for name in names}
        for done in concurrent.futures.as_completed(tried):
            results[tried[done]], line = done.result()
            print(line, flush=True)
    missed = [name for name, ratios in results.items() if not ratios]
    print(f"# {len(names)} tables, {len(missed)} failed", *missed)
    for figure, (median_goal, worst_goal) in GOALS.items():
        if ranked := sorted(((ratios[figure], name) for name, ratios in results.items() if ratios and figure in ratios), reverse=True):
            median = statistics.median(ratio for ratio, _ in ranked)
            print(f"# {figure}: median {median:.2f}, worst", ", ".join(f"{ratio:.2f} ({name})" for ratio, name in ranked[:8]))
            if median > median_goal or ranked[0][0] > worst_goal:
                missed.append(figure)
    return int(bool(missed))


if __name__ == "__main__":
    sys.exit(main())
