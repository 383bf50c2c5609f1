"""Joins whose workers keep dying, drawn from seeds. A side runs one without its deaths and with them, and verifies both.

The links are slow enough for a clean run to take 10 to 20 s on about half a core.
"""

import dataclasses
import json
import math
import pathlib
import random
import statistics
import tempfile
from collections.abc import Callable

from bench import ROOT, Bench, recheck, remove

STEADY, BURSTS, LIVES, MACHINE = KINDS = "steady", "bursts", "lives", "machine"
GOALS = {STEADY: 2.5, BURSTS: 2.5, LIVES: 2.5, MACHINE: 1.25}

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
class Night:
    """A join and its deaths. Their times are shares of the clean run's."""

    seed: int
    kind: str
    workers: int
    mbit: int
    seconds: float  # that the clean run should take
    wide: bool
    keys: float  # right rows for each left row
    how: str
    plan: str
    death: str
    first: float
    life: float  # how long a worker lasts, on average
    burst: float  # the share of the workers that die together

    def __str__(self) -> str:
        about = f"{self.kind},{self.workers}x{self.mbit}mbit,{'wide' if self.wide else 'narrow'},keys:{self.keys},{self.how},{self.plan}"
        return about + {STEADY: f",{self.death},life:{self.life}", BURSTS: f",{self.death},life:{self.life},burst:{self.burst}",
                        LIVES: f",life:{self.life}", MACHINE: f",{self.death},at:{self.first}"}[self.kind]

    def rows(self) -> int:
        """Of the left table. The bytes are those that cross a worker's busier direction for each."""
        size = 110 + 1200 * self.keys + 250 * (self.plan == "shuffle") * self.keys if self.wide else 90 + 130 * self.keys
        return int(self.workers * self.mbit * 1e6 / 8 * self.seconds / size)

    def faults(self, clean: float) -> list[dict]:
        fault = {"on": {"event": "began"}, "at": f"{self.first * clean:.2f}s", "do": self.death, "count": math.ceil(self.burst * self.workers) or 1}
        if self.kind in (STEADY, BURSTS):
            fault |= {"every": f"{self.life * clean * fault['count'] / self.workers:.2f}s", "times": 1000}
        return [] if self.kind == LIVES else [fault]


def draw(seed: int) -> Night:
    rng = random.Random(seed)
    pick, kind = rng.choice, (STEADY, BURSTS, STEADY, BURSTS, LIVES, MACHINE)[seed % 6]
    workers = 32 if kind == MACHINE else pick([8, 12, 16, 24])
    life = rng.uniform(0.4, 0.9) if kind == LIVES else rng.uniform(0.9, 2)
    return Night(seed, kind, workers, pick([rate for rate in (4, 8, 16, 24) if 64 <= rate * workers <= 200]), rng.uniform(9, 15), rng.random() < 0.5,
                 pick([0.03, 0.15, 0.15, 0.4]), pick(["inner", "inner", "left", "full", "right"]), pick(["auto", "auto", "auto", "lookup", "shuffle"]),
                 pick(["kill", "kill-silently", "kill-silently", "freeze"]), round(rng.uniform(0.05, 0.7 if kind == MACHINE else 0.4), 2), round(life, 2),
                 {BURSTS: pick([0.15, 0.25, 0.4]), MACHINE: 0.03}.get(kind, 0))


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
    """Returns the report of a verified run. It has the deaths if the time of a clean one is given."""
    files = pathlib.Path(tempfile.mkdtemp(prefix=f"{night.seed}-{'deaths' if clean else 'clean'}-", dir=bench.options.keep or bench.dir))

    def what(s3: bool) -> list[str]:
        left, right, out = (bench.url(f"night-{night.seed}/{name}", s3) for name in ("left", "right", files.name))
        return ["--left", left, "--right", right, "--out", out, "--on", "k", "--how", night.how]

    flags = ["--workers", night.workers, "--link-rate", f"{night.mbit}mbit", "--memory", "1GiB", "--plan", night.plan, "--report", files / "report"]
    if bench.options.keep:
        flags += ["--events", files / "events"]
    if clean and night.kind == LIVES:
        flags += ["--lifetime", f"{night.life * clean:.1f}s"]
    elif clean:
        (files / "faults").write_text(json.dumps({"seed": night.seed, "faults": night.faults(clean)}))
        flags += ["--faults", files / "faults"]
    bench.run([binary, "join", *what(True), *flags, *recheck(binary), *bench.options.flags.split()])
    bench.run([bench.lockstep, "verify", *what(False)])
    remove(bench.bucket / f"night-{night.seed}" / files.name)
    return json.loads((files / "report").read_text()) | {"files": files}


def side(seed: int) -> Callable[[Bench], dict]:
    def measure(bench: Bench) -> dict:
        night = draw(seed)
        try:
            write(bench, night)
            clean = join(bench, night, bench.timed)["wall_seconds"]
            report = join(bench, night, bench.timed, clean)
        finally:
            remove(bench.bucket / f"night-{seed}")
        return {"night": night, "clean": clean, "job": report["wall_seconds"], "ratio": report["wall_seconds"] / clean,
                "rounds": report["rounds_saved"], "redone": report["rounds_redone"], "replaced": report["replacements"]}

    return measure


def ratios(name: str, runs: dict[str, list]) -> str:
    """For each kind of night and each version: how many times as long the deaths made it."""
    found: dict[tuple[str, str], list[float]] = {}
    for side_name, tried in runs.items():
        seed, old, version = side_name.partition("@")
        found.setdefault((draw(int(seed)).kind, old + version), []).extend(run["ratio"] if run else math.inf for run in tried)
    return "\n".join(f"# {name}: {kind}{version} median={statistics.median(some):.2f} over_goal={sum(r > GOALS[kind] for r in some)}/{len(some)} "
                     + " ".join(f"{r:.2f}" for r in sorted(some)) for (kind, version), some in sorted(found.items()))
