"""A pivot has 50,000 groups with 300 sums each. Workers of 128 MiB must flush and spill them."""
from case import *

write(TMP / "t.parquet", "SELECT (hash(i) % 50000)::BIGINT k, (i % 1000) / 4 x, i % 300 g FROM range(400000) t(i)")


def pivot(out, key, sums):
    query = f"SELECT {key} AS k, " + ", ".join(f"sum(x) FILTER (WHERE g = {i}) c{i}" for i in range(sums)) + " FROM t GROUP BY 1"
    done = lockstep("sql", query, "--table", f"t={TMP}/t.parquet", "--out", TMP / out, "--workers", 3, "--memory", "128MiB", timeout=180 if out == "out" else 50)
    return done, done.returncode == 0 and holds(TMP / out, f"WITH t AS (FROM '{TMP}/t.parquet') {query}")


for control in [("few-groups", "k % 10", 300), ("few-sums", "k", 10)]:
    done, right = pivot(*control)
    if not right:
        cannot(done.said)
done, right = pivot("out", "k", 300)
if not right:
    bug(f"status {done.returncode}: {done.said}")
held()
