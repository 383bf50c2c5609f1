"""A lookup has a heavy key, a row of 9 MB and a partition that is built again, on workers that live for 4 s. It should finish.
On a busy machine its small waves are so slow that it fails, and asks for a longer lifetime.
"""
import duckdb
from case import *

TEXT = "md5(i::VARCHAR) || md5((-i)::VARCHAR) || md5((i + .5)::VARCHAR)"
duckdb.sql("SET threads = 2")
duckdb.sql(f"""COPY (SELECT i id, CASE WHEN i % 500000 = 100000 THEN -1 ELSE (hash(i) % 900000)::BIGINT END k,
    CASE WHEN i = 900000 THEN repeat('x', 9000000) ELSE {TEXT} END p FROM range(2000000) t(i)) TO '{TMP}/l.parquet' (ROW_GROUP_SIZE 1000000, COMPRESSION zstd)""")
duckdb.sql(f"""COPY (SELECT CASE WHEN i % 400000 BETWEEN 300000 AND 359999 THEN -1 ELSE i END k, i % 400000 t, {TEXT} q
    FROM range(800000) t(i)) TO '{TMP}/r.parquet' (ROW_GROUP_SIZE 400000)""")
done = lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--out", TMP / "out", "--plan", "lookup",
                "--workers", 2, "--memory", "256MiB", "--lifetime", "4s", "--right-where", "t >= 150000", "--round-timeout", "30s")
if done.returncode or not holds(TMP / "out", f"FROM '{TMP}/l.parquet' JOIN '{TMP}/r.parquet' USING (k) WHERE t >= 150000"):
    bug(f"status {done.returncode}: {done.said}")
held()
