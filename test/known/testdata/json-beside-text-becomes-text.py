"""coalesce of a JSON column and a VARCHAR column should be JSON, as in DuckDB. It is VARCHAR, with the same values."""
from _tables import *

write(TMP / "t.parquet", """SELECT '{"a":1}'::JSON AS j, '2' AS s""")
query = "SELECT coalesce(j, s) AS c FROM {}"
must(lockstep("sql", "--table", f"t={TMP}/t.parquet", "--out", TMP / "out", "--workers", 1, query.format("t")))
got, want = (sql(f"SELECT typeof(c) FROM ({rows})")[0][0] for rows in (f"FROM '{TMP}/out/*.parquet'", query.format(f"'{TMP}/t.parquet'")))
bug(f"{got}, where DuckDB gives {want}") if got != want else held()
