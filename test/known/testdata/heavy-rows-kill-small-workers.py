"""One key has 55 MB in rows of 200 kB, more than a worker of 64 MiB has room for. The build should be given up with no worker killed.
The limit on the partition (internal/engine/plan/sizes.go) is checked, and the bound on all that a worker holds is not.
A worker is killed in about half of the runs.
"""
import hashlib
import signal

import pyarrow as pa
import pyarrow.parquet as pq
from case import *


def table(name, rows, key, size):
    values = [(hashlib.md5(b"%d" % i).hexdigest() * (size(i) // 32 + 1))[: size(i)] for i in range(rows)]
    keys = [f"{key(i):096}" for i in range(rows)]
    pq.write_table(pa.table({"k": keys, name: values}), TMP / f"{name}.parquet", row_group_size=7500, write_batch_size=16)


heavy = range(0, 150_000, 545)
table("build", 150_000, lambda i: 7 if i in heavy else i, lambda i: 200_000 if i in heavy else 8)
table("probe", 400_000, lambda i: i, lambda i: 330)
flags = f"--left {TMP}/build.parquet --right {TMP}/probe.parquet --on k --out {TMP}/out --workers 12 --memory 64MiB --plan shuffle --rounds 2 --exchange store"
with subprocess.Popen(["timeout", "-k", "10", "120", BIN, "join", *flags.split()], stderr=subprocess.PIPE, text=True) as job:
    kill = next((line for line in job.stderr if "for using more than" in line), None)
    if kill:
        job.send_signal(signal.SIGINT)
    said = job.communicate()[1]
if kill:
    bug(kill)
if job.returncode not in (0, 2):
    cannot(f"status {job.returncode}: {said}")
held("no worker was killed")
