"""Each of 250,000 rows asks for the length of one list of 100,000 values, which a subquery gives. That should take no more than three times DuckDB's CPU.
It takes far more, since the list travels beside each row as a string, which is compared with the last one for every small batch.
"""
from _timed import *

write(TMP / "t.parquet", "SELECT i FROM range(250000) t(i)")
judge_cpu("SELECT i + len((SELECT list(i) FROM t WHERE i < 100000)) AS n FROM t", 3)
