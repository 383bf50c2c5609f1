"""A join gives 12 million pairs, far more than its estimate, and they are sorted. Workers of 128 MiB must spill them."""
from case import *

write(TMP / "t.parquet", "SELECT i id, CASE WHEN i < 3500 THEN 0 ELSE i END k FROM range(7000) t(i)")
pairs = "SELECT a.id x, b.id y FROM t a JOIN t b ON a.k = b.k"
reference = f"WITH t AS (FROM '{TMP}/t.parquet') {pairs}"
write(TMP / "pairs.parquet", reference)
run = lambda out, table, query: lockstep("sql", query, "--table", f"t={TMP}/{table}.parquet", "--out", TMP / out, "--workers", 3, "--memory", "128MiB", timeout=90)

for out, table, query in [("unsorted", "t", pairs), ("stored", "pairs", "SELECT * FROM t ORDER BY y, x")]:
    control = run(out, table, query)
    if control.returncode or not holds(TMP / out, reference):
        cannot(control.said)
done = run("sorted", "t", pairs + " ORDER BY y, x")
if done.returncode or not holds(TMP / "sorted", reference):
    bug(f"status {done.returncode}: {done.said}")
held()
