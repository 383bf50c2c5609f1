"""A shuffle of 3,000 columns of strings is within the limit for workers of 64 MiB, so none should be killed for its memory.
They peak at about that, and most runs lose a few. The job then fails and asks for more memory, or finishes with the right rows.
"""
from case import *

COLUMNS = ", ".join(f"left(md5(i::VARCHAR), 24) AS c{c}" for c in range(3000))
write(TMP / "l.parquet", f"SELECT i % 20 AS k, {COLUMNS} FROM range(150) t(i)")
write(TMP / "r.parquet", "SELECT i AS k, i AS p FROM range(1000) t(i)")
done = lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--out", TMP / "out", "--plan", "shuffle",
                "--workers", 2, "--memory", "64MiB", timeout=120)
if done.returncode or "for using more than" in done.stderr:
    bug(f"status {done.returncode}, with {done.stderr.count('killed the worker')} workers killed: {done.said[-200:]}")
held()
