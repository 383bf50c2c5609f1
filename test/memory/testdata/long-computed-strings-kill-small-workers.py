"""Queries make strings of megabytes on a worker of 128 MiB. Each must be answered, or fail if one row has no room. No worker may be killed."""
import pyarrow as pa
import pyarrow.parquet as pq
from case import *

pq.write_table(pa.table({"s": [f"{i:032}" * 60_000 for i in range(20)]}), TMP / "long.parquet", row_group_size=1)
write(TMP / "short.parquet", "SELECT i AS id, i % 7 AS j, md5(i::VARCHAR) AS s FROM range(3000) t(i)")
TEXT = "'" + "x" * 100_000 + "'"
for n, (table, fits, query) in enumerate([
    ("long", True, f"SELECT {' || '.join('s' * 8)} AS x FROM t"),
    ("long", True, f"SELECT length({' || '.join('s' * 30)}) AS x FROM t"),
    ("long", True, "SELECT " + ", ".join(f"length(s || s || '{i}') AS c{i}" for i in range(40)) + " FROM t"),
    ("short", True, f"SELECT id FROM t WHERE length(replace(s, 'a', {TEXT})) > 300000"),
    ("short", True, f"SELECT j, max(replace(s, 'a', {TEXT})) AS x FROM t GROUP BY j"),
    ("short", True, f"SELECT CASE WHEN id > 100 THEN {TEXT} ELSE s END AS x FROM t"),
    ("long", False, f"SELECT {' || '.join('s' * 12)} AS x FROM t"),
    ("long", False, "SELECT " + ", ".join(f"s || '{i}' AS c{i}" for i in range(40)) + " FROM t"),
    ("long", False, f"SELECT length(replace(s, '0', {TEXT})) AS x FROM t"),
]):
    done = lockstep("sql", query, "--table", f"t={TMP}/{table}.parquet", "--out", out := TMP / str(n), "--workers", 1, "--memory", "128MiB")
    right = holds(out, f"WITH t AS (FROM '{TMP}/{table}.parquet') {query}") if fits else "give the workers more memory" in done.said
    if not right or "for using more than" in done.stderr:
        bug(f"{query[:60]}: {done.said}")
held()
