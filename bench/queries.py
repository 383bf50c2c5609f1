"""Times `lockstep sql` against DuckDB, on the statements of examples/night and on TPC-H's, and checks every answer.

    make queries                                         all, with 19M calls and at scale 10
    make queries FLAGS="--scale 1 --data DIR 'tpch-*'"   some, on tables that are kept in DIR for the next time
    make queries FLAGS=--aws                             under the model of AWS at 625 Mbit/s

With --aws the rival of each statement is itself with --exchange store. Besides, four-joins sets annotate against four
joins in a row, and main-job sets the main job as SQL against `lockstep join`. The two sides take turns. Wall is from
the launch of the first worker to the committed output, and CPU is that of the whole command, with its lab.
"""

import argparse
import fnmatch
import json
import math
import os
import pathlib
import random
import re
import resource
import statistics
import sys
from collections.abc import Callable
from typing import NamedTuple

import duckdb

from bench import HERE, ROOT, Bench, Failure, remove

NIGHT = ROOT / "examples" / "night"
TPCH = ROOT / "test" / "queries" / "testdata" / "tpch"
CATALOGUES = ("frequencies", "names", "effects", "clinical")
AWS = ("--cloud", "aws", "--link-rate", "625mbit")


class Query(NamedTuple):
    tables: str  # night, tpch or main
    text: str
    for_duckdb: str = ""  # if that differs


class Seconds(NamedTuple):
    wall: float
    cpu: float


def with_bins(text: str) -> Query:
    """By itself DuckDB tests every pair on a chromosome. The width is from journal/ranges.md."""
    bins = "JOIN (SELECT *, unnest(range(start // 128, stop // 128 + 1)) AS bin FROM \\1) e ON c.pos // 128 = e.bin AND"
    return Query("night", text, re.sub(r"JOIN (\w+) e ON", bins, text))


def all_queries(tpch: pathlib.Path = TPCH) -> dict[str, Query]:
    queries = {path.stem: Query("night", path.read_text()) for path in sorted(NIGHT.glob("*.sql"))}
    exons = queries["exons"].text
    spanned = "WITH spanned AS (SELECT * FROM exons UNION ALL SELECT chrom, 0, max(stop), 'all', -1 FROM exons GROUP BY chrom)\n"
    queries["exons"] = with_bins(exons)
    queries["exons-sorted"] = with_bins(exons.replace("FROM calls", "FROM sorted_calls"))
    queries["exons-spanned"] = with_bins(spanned + exons.replace("JOIN exons", "JOIN spanned"))
    for path in sorted(tpch.glob("*.sql")):
        queries[f"tpch-{path.stem}"] = Query("tpch", path.read_text().strip().rstrip(";"))
    return queries


def check(ours: pathlib.Path, theirs: pathlib.Path, ordered: bool) -> None:
    """Fails unless two outputs have the same columns and rows. In a small one, floats may differ by rounding."""
    db = duckdb.connect()
    db.execute("SET enable_progress_bar = false")
    a, b = (db.read_parquet(sorted(map(str, out.glob("*.parquet")))) for out in (ours, theirs))
    # DuckDB writes a HUGEINT as a DOUBLE.
    types = [[str(t).replace("DECIMAL(38,0)", "DOUBLE") for t in side.types] for side in (a, b)]
    if a.columns != b.columns or types[0] != types[1]:
        raise Failure(f"the columns are {a.columns} {types[0]}, not {b.columns} {types[1]}")
    a, b = (side.select(", ".join(f"#{i}::{t} AS c{i}" for i, t in enumerate(types[0], 1))) for side in (a, b))
    row = "row_number() OVER (), " * ordered + "*COLUMNS(*)"
    sums = [side.select(f"hash({row}) AS h").aggregate("count(*), sum(hash(h))").fetchall()[0] for side in (a, b)]
    if sums[0] == sums[1]:
        return
    if sums[0][0] != sums[1][0] or sums[0][0] > 100_000:
        raise Failure(f"the {sums[0][0]} rows differ from the rival's {sums[1][0]}")
    for got, want in zip(*((side if ordered else side.order("ALL")).fetchall() for side in (a, b)), strict=True):
        if not all(
            x == y or isinstance(x, float) and isinstance(y, float) and math.isclose(x, y) for x, y in zip(got, want, strict=True)
        ):
            raise Failure(f"a row is {got}, not {want}")


class Contest:
    """One query, with the ways to run it. Each writes to a place in the bench's bucket."""

    def __init__(self, bench: Bench, query: Query) -> None:
        self.bench, self.query, self.options = bench, query, bench.options
        size = self.options.scale if query.tables == "tpch" else self.options.calls
        self.data = (self.options.data or bench.bucket) / f"{query.tables}-{size}"
        if not self.data.exists():
            unfinished = self.data.with_name(f"{self.data.name}-{os.getpid()}")
            self.generate(unfinished)
            unfinished.rename(self.data)
        self.names = [path.name for path in self.data.iterdir() if re.search(rf"\b{path.name}\b", query.text)]

    def generate(self, out: pathlib.Path) -> None:
        o = self.options
        self.bench.run(
            {
                "night": [sys.executable, NIGHT / "generate.py", out, "--calls", o.calls, "--seed", o.seed],
                "tpch": [
                    pathlib.Path(sys.executable).with_name("tpchgen-cli"),
                    "parquet",
                    "-s",
                    o.scale,
                    "--parts",
                    8,
                    "--output-dir",
                    out,
                ],
                "main": [o.binary, "gen", "--out", out, "--variants", o.calls, "--samples", o.calls * 3 // 20, "--seed", o.seed],
            }[self.query.tables]
        )

    def url(self, path: pathlib.Path) -> str:
        return str(self.bench.url(path.relative_to(self.bench.bucket), s3=True) if self.options.aws else path)

    def job(self, out: pathlib.Path, *command: str) -> Seconds:
        o, path = self.options, self.bench.dir / "report.json"
        flags = ["--out", self.url(out), "--workers", o.workers, "--report", path, *(AWS if o.aws else ("--recheck", "never"))]
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        self.bench.run([o.binary, *command, *flags, *o.flags.split()])
        cpu, report = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before, json.loads(path.read_text())
        if report["replacements"]:
            raise Failure(f"workers were replaced: {report['incidents']}")
        return Seconds(report["wall_seconds"], cpu)

    def sql(self, out: pathlib.Path, *flags: str) -> Seconds:
        path = self.bench.dir / "query.sql"
        path.write_text(self.query.text)
        return self.job(
            out, "sql", f"--file={path}", *(f"--table={name}={self.url(self.data / name)}" for name in self.names), *flags
        )

    def through_store(self, out: pathlib.Path) -> Seconds:
        return self.sql(out, "--exchange", "store")

    def duckdb(self, out: pathlib.Path) -> Seconds:
        command = [sys.executable, HERE / "rivals" / "duckdb_sql.py", self.options.workers, self.bench.dir / "spill", out]
        printed = self.bench.run(
            [*command, self.query.for_duckdb or self.query.text, *(f"{name}={self.data / name}" for name in self.names)]
        )
        return Seconds(*map(float, printed.split()))

    def join(self, out: pathlib.Path, left: pathlib.Path, right: str, *flags: str) -> Seconds:
        return self.job(out, "join", "--left", self.url(left), "--right", self.url(self.data / right), *flags)

    def main_join(self, out: pathlib.Path) -> Seconds:
        return self.join(out, self.data / "variants", "samples", "--on", "sample_id")

    def four_joins(self, out: pathlib.Path) -> Seconds:
        places = [self.data / "calls", *(out.with_name(f"with-{name}") for name in CATALOGUES[:-1]), out]
        times = [
            self.join(places[i + 1], places[i], name, "--how", "left", "--on", "chrom,pos,ref,alt")
            for i, name in enumerate(CATALOGUES)
        ]
        for between in places[1:-1]:
            remove(between)
        return Seconds(sum(t.wall for t in times), sum(t.cpu for t in times))

    def turn(self, rival: Callable[["Contest", pathlib.Path], Seconds]) -> tuple[Seconds, Seconds]:
        ours, theirs = self.bench.bucket / "ours", self.bench.bucket / "theirs"
        remove(ours)
        remove(theirs)
        times = self.sql(ours), rival(self, theirs)
        check(ours, theirs, "ORDER BY" in self.query.text)
        return times


def summarize(results: dict[str, list[tuple[Seconds, Seconds]]]) -> None:
    """Prints the medians, their ratio, and the worst ratio of a turn."""
    print(f"{'':14}" + "".join(f"{title:>7}" for figure in Seconds._fields for title in (figure, "rival", "ratio", "worst")))
    tpch = []
    for name, turns in results.items():
        cells = []
        for figure in range(len(Seconds._fields)):
            ours, theirs = (statistics.median(turn[side][figure] for turn in turns) for side in (0, 1))
            cells += [ours, theirs, ours / theirs, max(a[figure] / b[figure] for a, b in turns)]
        print(f"{name:14}" + "".join(f"{cell:7.2f}" for cell in cells))
        tpch += [cells[-2]] * name.startswith("tpch")
    if tpch:
        print(f"TPC-H's CPU ratios: geometric mean {statistics.geometric_mean(tpch):.2f}, worst {max(tpch):.2f}")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=["*"], metavar="PATTERN", help="only these of " + ", ".join(all_queries()))
    parser.add_argument("--calls", type=int, default=19_000_000)
    parser.add_argument("--scale", default="10", help="TPC-H's")
    parser.add_argument("--tpch", type=pathlib.Path, default=TPCH, metavar="DIR", help="its queries, a file each. We have 13")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--workers", type=int, default=8, help="and DuckDB's threads")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--binary", type=os.path.abspath, default="bin/lockstep")
    parser.add_argument("--flags", default="", help="more flags for every job")
    parser.add_argument("--dir", default="/dev/shm", help="where data goes")
    parser.add_argument("--timeout", type=float, default=600, help="seconds after which a command counts as failed")
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--aws", action="store_true", help="see above")
    where.add_argument("--data", type=lambda text: pathlib.Path(text).resolve(), metavar="DIR", help="keep the tables there")
    return parser.parse_args()


def main() -> int:
    options = parse()
    queries = all_queries(options.tpch)
    rivals = dict.fromkeys(queries, Contest.through_store if options.aws else Contest.duckdb)
    if options.aws:
        queries |= {
            "four-joins": queries["annotate"],
            "main-job": Query("main", "SELECT * FROM variants JOIN samples USING (sample_id)"),
        }
        rivals |= {"four-joins": Contest.four_joins, "main-job": Contest.main_join}
    chosen, results = [name for name in queries if any(fnmatch.fnmatch(name, pattern) for pattern in options.names)], {}
    print(f"new tables get the seed {options.seed}")
    with Bench(options) as bench:
        for name in chosen:
            try:
                contest = Contest(bench, queries[name])
                results[name] = [contest.turn(rivals[name]) for _ in range(options.repeats)]
                print(name, *(f"{a.wall:.2f}/{b.wall:.2f} s, CPU {a.cpu:.2f}/{b.cpu:.2f};" for a, b in results[name]), flush=True)
            except Failure as failure:
                print(name, "FAILED", failure, flush=True)
    summarize(results)
    print(f"{len(results)} of {len(chosen)} are right.", *(f"{name} FAILED." for name in chosen if name not in results))
    return int(not chosen or len(results) < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
