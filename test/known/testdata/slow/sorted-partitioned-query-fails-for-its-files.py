"""P119: too many partition values fail a job only above 4,096 for a worker and round. P90: also with too little memory.

SELECT * FROM t ORDER BY v, of 2.4M narrow rows, with --partition-by a column of 3,000 values, on 2 workers of 128 MiB.
The control has no ORDER BY.

Should: each partition gets a few files, with its rows in order.
Happens: a worker writes over 40,000 files of a few rows each, and the job fails for "too many small files".
Cause: step.sink in internal/engine/plan/planner/query.go turns MaySort off for a sorted step, and nothing puts the partition
columns before the sort's keys, which would keep each partition's order.
"""
from case import *

write(TMP / "t.parquet", "SELECT i, (hash(i) % 3000)::INT AS k, (hash(i + 1) >> 2)::BIGINT AS v, 'c' || i % 500 AS c, (i % 1000)::INT AS m FROM range(2400000) r(i)", ", ROW_GROUP_SIZE 50000")
for name, order, end in (("plain", "", cannot), ("sorted", "ORDER BY v", bug)):
    done = lockstep("sql", f"--table=t={TMP}/t.parquet", "--out", TMP / name, "--workers", 2, "--memory", "128MiB", "--partition-by", "k", f"SELECT * FROM t {order}", timeout=240)
    if done.returncode:
        (cannot if done.returncode == 124 else end)(f"status {done.returncode}: {done.said}")
    print(name, len(list((TMP / name).glob("*/*.parquet"))), "files")
held()
