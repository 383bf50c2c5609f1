"""Three rows of a sorted table ask for a key whose 200 rows have 128 kB each.
The lookup should keep the table's order. It shuffles the rows that remain, since a wave has no room for that answer.
"""
from _tables import *

write(TMP / "l.parquet", "SELECT i AS id, CASE WHEN i % 20000 = 1000 THEN -1 ELSE (hash(i) % 5000)::BIGINT END AS k, repeat(md5(i::VARCHAR), 32) AS p FROM range(60000) t(i)", ", ROW_GROUP_SIZE 4096")
write(TMP / "r.parquet", "SELECT CASE WHEN i < 200 THEN -1 ELSE i END AS k, repeat(md5(i::VARCHAR), CASE WHEN i < 200 THEN 4000 ELSE 1 END) AS v FROM range(5000) t(i)")
done = must(lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--out", TMP / "out", "--plan", "lookup",
                     "--workers", 3, "--memory", "192MiB", "--no-namespaces"))
assert holds(TMP / "out", f"FROM '{TMP}/l.parquet' JOIN '{TMP}/r.parquet' USING (k)")
if (ids := sql(f"SELECT id FROM '{TMP}/out/*.parquet'")) != sorted(ids):
    assert "lost their order" in " ".join(done.stdout.split()), done.said
    bug("the rows are out of order")
held()
