"""verify --workers checks a join of 2 million rows on 64 MiB. It should take as many rounds as that needs.
It plans too few, and gives up with status 2 in the first.
"""
from case import *

for side, rows in ("l", 2_000_000), ("r", 1_999_000):
    write(TMP / f"{side}/0.parquet", f"SELECT hash(i + {rows}) % 2000000 AS k, i AS {side} FROM range({rows}) t(i)", ", ROW_GROUP_SIZE 50000")
job = ["--left", TMP / "l", "--right", TMP / "r", "--on", "k", "--out", TMP / "out", "--workers", 3]
if lockstep("join", *job, "--memory", "128MiB").returncode or lockstep("verify", *job, "--memory", "128MiB").returncode:
    cannot("the control failed")
done = lockstep("verify", *job, "--memory", "64MiB")
bug(f"status {done.returncode}: {done.said}") if done.returncode else held()
