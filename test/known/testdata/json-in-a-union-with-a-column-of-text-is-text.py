"""After such a union, a cast to BLOB gives other values than in DuckDB, with status 0."""
from case import *

write(TMP / "t.parquet", """SELECT '"12"'::JSON AS j, '7' AS v""")
wrong = []
for n, other in enumerate(["'7'", "v", "NULL::VARCHAR"]):
    query = f"SELECT j::BLOB AS b FROM (SELECT j FROM t UNION ALL SELECT {other} FROM t)"
    done = lockstep("sql", query, "--table", f"t={TMP}/t.parquet", "--out", TMP / str(n), "--workers", 1, "--no-namespaces")
    if done.returncode == 0 and not holds(TMP / str(n), f"WITH t AS (FROM '{TMP}/t.parquet') {query}"):
        wrong.append(other)
if wrong:
    bug(f"other values than DuckDB's in a union with {' or '.join(wrong)}")
held()
