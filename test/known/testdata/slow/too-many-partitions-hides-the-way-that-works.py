"""A query writes 5,000 partitions. It should succeed, or advise the ORDER BY with which it does.
It fails, and advises only to partition by columns with fewer values.
"""
from _queries import *

write(TMP / "calls.parquet", "SELECT i % 5000 AS sample, i AS pos FROM range(20000) t(i)")
flags = "--partition-by", "sample", "--out"
if (control := ask("SELECT * FROM calls ORDER BY pos", *flags, TMP / "sorted", calls=TMP / "calls.parquet")).returncode:
    cannot(control.said)
done = ask("SELECT * FROM calls", *flags, TMP / "plain", calls=TMP / "calls.parquet")
if done.returncode and "ORDER BY" not in done.stderr:
    bug(f"status {done.returncode}: {done.said}")
held()
