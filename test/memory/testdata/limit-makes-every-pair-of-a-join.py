"""A join has 10^12 pairs, and LIMIT 10. It must stop once it has those rows."""
from case import *

write(TMP / "t.parquet", "SELECT i id, 'chr1' chrom FROM range(1000000) t(i)")


def peek(out, key):
    query = f"SELECT a.id x, b.id y FROM t a JOIN t b ON a.{key} = b.{key} LIMIT 10"
    done = lockstep("sql", query, "--table", f"t={TMP}/t.parquet", "--out", TMP / out, "--workers", 2, "--memory", "1GiB", "--cores", 1, "--max-rows", 1000, timeout=60)
    return done, done.returncode == 0 and sql(f"SELECT count(DISTINCT (x, y)) FROM '{TMP}/{out}/*.parquet'") == [(10,)]


control, right = peek("control", "id")
if not right:
    cannot(control.said)
began = time.time()
sql(f"WITH t AS (FROM '{TMP}/t.parquet') SELECT a.id, b.id FROM t a JOIN t b USING (chrom) LIMIT 10")
took = time.time() - began
done, right = peek("out", "chrom")
if not right:
    bug(f"status {done.returncode} after {done.wall:.0f} s, where DuckDB takes {took:.1f} s: {done.said}")
held()
