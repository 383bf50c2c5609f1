"""1000 * (ms / 1000) / s is refused, though 08eb69c1 answers it."""
from case import *
import pyarrow as pa, pyarrow.parquet as pq

pq.write_table(pa.table({"ms": pa.array([5000], pa.duration("ms")), "s": pa.array([10], pa.duration("s"))}), TMP / "t.parquet")
for factor, say in (100, cannot), (1000, bug):
    done = lockstep("sql", f"SELECT {factor} * (ms / 1000) / s AS v FROM t", "--table", f"t={TMP}/t.parquet", "--out", TMP / str(factor), "--workers", 1, "--no-namespaces")
    if not holds(TMP / str(factor), f"SELECT {factor} / 2"):
        say(done.said)
held()
