"""The smaller table has dictionary pages of 59 MB, and nearly fills the partitions of five workers of 192 MiB. No worker should be killed.
A page may take its room (internal/engine/plan/sizes.go) whatever the partition holds. A worker is killed in about half of the runs.
"""
import signal

import duckdb
from case import *

duckdb.sql("SET threads = 1")
for name, query in {
    "build": "SELECT i lid, hash(i) % 1000000 k, if(i % 1000 = 7, repeat(md5(i::VARCHAR), 15000), NULL) a FROM range(300000) t(i)",
    "probe": "SELECT i rid, i::UBIGINT k, repeat(md5(i::VARCHAR), 6) b FROM range(1000000) t(i)",
}.items():
    duckdb.sql(f"COPY ({query}) TO '{TMP}/{name}.parquet' (compression zstd)")
flags = f"--left {TMP}/build.parquet --right {TMP}/probe.parquet --on k --out {TMP}/out --workers 5 --memory 192MiB"
with subprocess.Popen(["timeout", "-k", "10", "60", BIN, "join", *flags.split()], stderr=subprocess.PIPE, text=True) as job:
    kill = next((line for line in job.stderr if "for using more than" in line), None)
    if kill:
        job.send_signal(signal.SIGINT)
    said = job.communicate()[1]
if kill:
    bug(kill)
if job.returncode != 0:
    cannot(f"status {job.returncode}: {said}")
held("no worker was killed")
