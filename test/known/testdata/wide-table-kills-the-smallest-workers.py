"""A table of 4,090 columns of strings is just within the limit for workers of 64 MiB. It should be joined with no worker killed, or refused.
checkWidth (internal/engine/plan/planner/input.go) counts columns alone, and the same columns with a few rows do fit.
"""
import random
import signal

import pyarrow as pa
import pyarrow.parquet as pq
from case import *

rows = 150
values = pa.array([f"{n:024x}" for n in random.Random(1).sample(range(1 << 60), rows)])
pq.write_table(pa.table({"k": range(rows), **{f"c{i}": values for i in range(4090)}}), TMP / "wide.parquet")
pq.write_table(pa.table({"k": range(rows)}), TMP / "keys.parquet")
flags = f"--left {TMP}/wide.parquet --right {TMP}/keys.parquet --on k --out {TMP}/out --workers 2 --memory 64MiB --plan shuffle"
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
