"""Ten years of days in no order are partitioned by day on the smallest worker. The job should finish, in more rounds.
It fails for the number of its files, since the planner does not count them (planner.rounds, internal/engine/plan/planner/cost.go).
"""
import os
import shutil
import tempfile

import duckdb

if os.path.isdir("/dev/shm") and shutil.disk_usage("/dev/shm").free > 2**30:
    tempfile.tempdir = "/dev/shm"  # Syncing 20,000 files to a disk would hold up the other tests.
from case import *

duckdb.sql(f"COPY (SELECT i, i % 10 AS k, md5(i::VARCHAR) AS p, hash(i) % 3650 AS day FROM range(100000) t(i)) TO '{TMP}/l.parquet'")
duckdb.sql(f"COPY (SELECT i AS k, 'name' || i AS name FROM range(10) t(i)) TO '{TMP}/r.parquet'")
done = lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--out", TMP / "out",
                "--workers", 1, "--memory", "64MiB", "--partition-by", "day")
if "too many small files" in done.said:
    bug(f"status {done.returncode}: {done.said}")
if done.returncode:
    cannot(done.said)
held("it is committed")
