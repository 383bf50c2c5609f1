"""Workers that need much of their lives to load their partitions. A run takes minutes."""

import contextlib
import json
import os
import pathlib
import random
import signal
import tempfile
import threading
import types

from bench import ROOT, children_of, remove
from sides import phases

LIFE, STALL, REFUSED = 60, 25, 0.02

# A sample has about 350 bytes in its file. Nine variants in ten have one, and low keys are asked for most.
TABLES = """
import duckdb, sys
where, (rows, group_rows, seed) = sys.argv[1], map(int, sys.argv[2:])
keys = rows * 3 // 20
db = duckdb.connect(config={'threads': 4})
for name, count, columns in (
    ('variants', rows, f'''if(h % 10 = 0, -i, floor(pow({keys}, hash(h) / 2 ** 64))::bigint - 1) AS sample_id, hash(h, 2) % 1000000000 AS position,
        (h >> 8) / 7 AS quality, hex(hash(h, 1)) AS allele, 'chr' || h % 23 AS chromosome'''),
    ('samples', keys, f'''i * 2147483647 % {keys} AS sample_id, {{'site': 'site ' || h % 300, 'consent': md5(h::varchar)}} AS origin,
        [{{'day': hash(h, v) % 9000, 'assay': md5((h // 2 + v::ubigint)::varchar), 'value': hash(v, h) / 3}} for v in range(1, 2 + (h % 13)::int)] AS visits''')):
    for n in range(8):
        db.execute(f'''COPY (SELECT {columns} FROM (SELECT i, hash(i, {seed}) AS h FROM range({count * n // 8}, {count * (n + 1) // 8}) t(i)))
            TO '{where}/{name}/{n}.parquet' (ROW_GROUP_SIZE {group_rows})''')
"""


def prepare(bench, rows, group_rows):
    data = types.SimpleNamespace(lives=rows, on="sample_id")
    if bench.data == data:
        return
    tools = ROOT / "build" / "python" / "bin"
    bench.run(["make", "-C", ROOT, tools / "pytest"])
    remove(bench.bucket / "data")
    for table in ("variants", "samples"):
        (bench.bucket / "data" / table).mkdir(parents=True)
    bench.data, bench.seed = data, random.randrange(10**6)
    bench.run([tools / "python", "-c", TABLES, bench.url("data"), rows, group_rows, bench.seed])
    bench.url("data", s3=True)  # starts the server


@contextlib.contextmanager
def stalled(group, at, seconds):
    """Stops some processes for a while."""
    def send(number):
        for process in group:
            os.kill(process, number)

    timers = [threading.Timer(at, send, [signal.SIGSTOP]), threading.Timer(at + seconds, send, [signal.SIGCONT])]
    for timer in timers:
        timer.start()
    try:
        yield
    finally:
        for timer in timers:
            timer.cancel()
        send(signal.SIGCONT)


def short_lives(workers, scale=1, group_rows=61_440):
    """Scale multiplies a worker's rows, the row groups, its life and the stall, which begins in its second, third or fourth life."""

    def job(*flags, bad_store=False):
        def side(bench):
            prepare(bench, int(625_000 * workers * scale / bench.options.shrink), int(group_rows * scale))
            files = pathlib.Path(tempfile.mkdtemp(prefix=f"{bench.seed}-", dir=bench.options.keep or bench.dir))
            out, figures = f"out-{files.name}", {"seed": bench.seed}
            with contextlib.ExitStack() as stack:
                stack.callback(remove, bench.bucket / out)
                env = stack.enter_context(bench.modelled_store(refuse=REFUSED * bad_store))
                if bad_store:
                    figures["stall_at"] = random.Random(bench.seed).uniform(1, 4) * LIFE * scale
                    stack.enter_context(stalled(children_of(bench.proxy.pid), figures["stall_at"], STALL * scale))
                bench.run([bench.timed, "join", *bench.tables(True, out), "--workers", workers, "--link-rate", "8mbit", "--memory", "1GiB",
                           "--report", files / "report", "--events", files / "events", *flags, *bench.options.flags.split()], env)
                bench.verify(out=out)
            report = json.loads((files / "report").read_text())
            return figures | {"job": report["wall_seconds"], "read_gb": report["store_bytes_read"] / 1e9, "out_gb": report["bytes_out"] / 1e9,
                              "plan": report["notes"]["plan"], "redone": report["rounds_redone"], **phases(bench, report)}

        return side

    short = ("--lifetime", f"{LIFE * scale:g}s")
    return {"clean": job(), "short": job(*short), "all": job(*short, bad_store=True)}
