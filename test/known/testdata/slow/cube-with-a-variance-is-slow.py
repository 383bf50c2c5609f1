"""A CUBE of four columns has a variance. It should take no more than three times DuckDB's CPU.
It takes far more, since a variance does not roll up: each row is grouped once for each of the 16 sets.
"""
from _timed import *

write(TMP / "t.parquet", "SELECT 'a' || i % 3 AS a, 'b' || i % 5 AS b, 'c' || i % 7 AS c, 'd' || i % 11 AS d, (hash(i) % 1000)::BIGINT AS x FROM range(4000000) t(i)")
judge_cpu("SELECT a, b, c, d, round(var_pop(x))::BIGINT AS v FROM t GROUP BY CUBE (a, b, c, d)", 3)
