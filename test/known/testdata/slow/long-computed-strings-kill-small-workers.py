"""A query joins eight copies of a string of 1.9 MB on a worker of 128 MiB. It should succeed, or fail with no worker killed.
Each step of an expression keeps its own result (building, internal/engine/expr/strings.go), and nothing counts those.
"""
import pyarrow as pa
import pyarrow.parquet as pq
from case import *

pq.write_table(pa.table({"s": [f"{i:032}" * 60_000 for i in range(20)]}), TMP / "t.parquet", row_group_size=1)
done = lockstep("sql", f"SELECT {' || '.join('s' * 8)} AS x FROM t", "--table", f"t={TMP}/t.parquet", "--out", TMP / "out", "--workers", 1, "--memory", "128MiB")
if "for using more than" in done.said:
    bug(done.said)
if done.returncode and "memory" not in done.said:
    cannot(done.said)
held("no worker was killed")
