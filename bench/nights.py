"""Joins under some strain, drawn from seeds. A side runs one without its strain and with it, and verifies both.

The links are slow enough for a clean run to take 10 to 20 s on about half a core. See dying.py and uneven.py for the strains.
"""

import abc
import dataclasses
import json
import math
import pathlib
import random
import statistics
import tempfile
from collections.abc import Callable

from bench import ROOT, Bench, recheck, remove

# A narrow right row has 45 bytes, and a wide one 350. Nine left rows in ten have a partner.
TABLES = """
import duckdb, sys
where, (rows, keys, wide, seed) = sys.argv[1], map(int, sys.argv[2:])
db = duckdb.connect(config={'threads': 1})
key = f'floor(pow({keys}, hash(h) / 2 ** 64))::bigint - 1' if wide else f'(hash(h) % {keys})::bigint'
right = '''{'site': 'site ' || h % 300, 'consent': md5(h::varchar)} AS origin,
    [{'day': hash(h, v) % 9000, 'assay': md5((h // 2 + v::ubigint)::varchar), 'value': hash(v, h) / 3} for v in range(1, 2 + (h % 13)::int)] AS visits'''
for name, count, columns in (
    ('left', rows, f'if(h % 10 = 0, -1 - i, {key}) AS k, hash(h, 5) AS id, hash(h, 1) AS a, hash(h, 2) AS b, (h % 23)::int AS c'),
    ('right', keys, f"i * 2147483647 % {keys} AS k, {right if wide else 'hash(h, 3) AS x, md5(h::varchar) AS y'}")):
    for n in range(16):
        db.execute(f'''COPY (SELECT {columns} FROM (SELECT i, hash(i, {seed}) AS h FROM range({count * n // 16}, {count * (n + 1) // 16}) t(i)))
            TO '{where}/{name}/{n}.parquet' (ROW_GROUP_SIZE 20480)''')
"""


@dataclasses.dataclass(frozen=True)
class Night(abc.ABC):
    """A join and its strain."""

    seed: int
    kind: str
    workers: int
    mbit: int  # of each link in the clean run
    seconds: float  # that the clean run should take
    wide: bool
    keys: float  # right rows for each left row
    how: str
    plan: str

    def __str__(self) -> str:
        return f"{self.kind},{self.workers}x{self.mbit}mbit,{'wide' if self.wide else 'narrow'},keys:{self.keys},{self.how},{self.plan}"

    @abc.abstractmethod
    def goal(self) -> float:
        """How many times as long the strain may make it."""

    @abc.abstractmethod
    def faults(self, clean: float) -> list[dict]:
        """The strain, if a clean run takes so many seconds. Zero is for that run."""

    def flags(self, clean: float) -> list[str]:
        """Those that go with the faults. They override the night's own."""
        return []

    def rows(self) -> int:
        """Of the left table. The bytes are those that cross a worker's busier direction for each."""
        size = 110 + 1200 * self.keys + 250 * (self.plan == "shuffle") * self.keys if self.wide else 90 + 130 * self.keys
        return int(self.workers * self.mbit * 1e6 / 8 * self.seconds / size)


def python(bench: Bench) -> pathlib.Path:
    tools = ROOT / "build" / "python" / "bin"
    bench.run(["make", "-C", ROOT, tools / "pytest"])
    return tools / "python"


def write(bench: Bench, night: Night) -> None:
    data = bench.bucket / f"night-{night.seed}"
    for table in ("left", "right"):
        (data / table).mkdir(parents=True)
    bench.run([python(bench), "-c", TABLES, data, night.rows(), int(night.rows() * night.keys), int(night.wide), random.randrange(10**6)])


def join(bench: Bench, night: Night, binary: str | pathlib.Path, clean: float = 0) -> dict:
    """Returns the report of a verified run. It has the strain if the time of a clean one is given."""
    files = pathlib.Path(tempfile.mkdtemp(prefix=f"{night.seed}-{'strained' if clean else 'clean'}-", dir=bench.options.keep or bench.dir))

    def what(s3: bool) -> list[str]:
        left, right, out = (bench.url(f"night-{night.seed}/{name}", s3) for name in ("left", "right", files.name))
        return ["--left", left, "--right", right, "--out", out, "--on", "k", "--how", night.how]

    flags = ["--workers", night.workers, "--link-rate", f"{night.mbit}mbit", "--memory", "1GiB", "--plan", night.plan, "--report", files / "report"]
    if bench.options.keep:
        flags += ["--events", files / "events"]
    if faults := night.faults(clean):
        (files / "faults").write_text(json.dumps({"seed": night.seed, "faults": faults}))
        flags += ["--faults", files / "faults"]
    bench.run([binary, "join", *what(True), *flags, *night.flags(clean), *recheck(binary), *bench.options.flags.split()])
    bench.run([bench.lockstep, "verify", *what(False)])
    remove(bench.bucket / f"night-{night.seed}" / files.name)
    return json.loads((files / "report").read_text()) | {"files": files}


def sides(nights: list[Night]) -> dict[str, Callable[[Bench], dict]]:
    def side(night: Night) -> Callable[[Bench], dict]:
        def measure(bench: Bench) -> dict:
            try:
                write(bench, night)
                clean = join(bench, night, bench.timed)["wall_seconds"]
                report = join(bench, night, bench.timed, clean)
            finally:
                remove(bench.bucket / f"night-{night.seed}")
            return {"night": night, "clean": clean, "job": report["wall_seconds"], "ratio": report["wall_seconds"] / clean,
                    "rounds": report["rounds_saved"], "redone": report["rounds_redone"], "replaced": report["replacements"]}

        return measure

    return {str(night.seed): side(night) for night in nights}


def ratios(nights: list[Night]) -> Callable[[str, dict[str, list]], str]:
    """Returns a case's table. For each kind of night and each version, it has how many times as long the strain made it."""
    by_seed = {str(night.seed): night for night in nights}

    def table(name: str, runs: dict[str, list]) -> str:
        found: dict[tuple[str, float], list[float]] = {}
        for side, tried in runs.items():
            seed, old, version = side.partition("@")
            night = by_seed[seed]
            found.setdefault((night.kind + old + version, night.goal()), []).extend(run["ratio"] if run else math.inf for run in tried)
        return "\n".join(f"# {name}: {kind} median={statistics.median(some):.2f} over_goal={sum(r > goal for r in some)}/{len(some)} "
                         + " ".join(f"{r:.2f}" for r in sorted(some)) for (kind, goal), some in sorted(found.items()))

    return table
