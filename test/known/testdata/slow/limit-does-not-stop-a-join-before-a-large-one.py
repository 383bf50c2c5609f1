"""A join gives 10^12 pairs, which go on to a join with a table that is not broadcast, and then to LIMIT 10. It should answer in seconds.
The rows of the first join all go to the store, or have their keys read, before the second gives any row. So the limit cannot stop the first.
"""
from case import *

write(TMP / "t.parquet", "SELECT i id, 1 chrom FROM range(1000000) t(i)")


def peek(key):
    query = f"SELECT a.id x, c.chrom FROM t a LEFT JOIN t b USING ({key}) LEFT JOIN t c ON c.id = a.id + b.id LIMIT 10"
    return lockstep("sql", query, "--table", f"t={TMP}/t.parquet", "--out", TMP / key, "--workers", 2, "--memory", "256MiB", "--cores", 1, timeout=40)


if (control := peek("id")).returncode:
    cannot(control.said)
if (done := peek("chrom")).returncode:
    bug(f"status {done.returncode} after {done.wall:.0f} s: {done.said}")
held()
