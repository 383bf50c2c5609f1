"""A file under ts=2024-06-01 00:00:00 stores that column as an instant three hours later, in UTC.
The job should be refused, or give the path's value as DuckDB does. It gives the stored one: the path may be in another time zone.
"""
from _tables import *

write(TMP / "t/ts=2024-06-01 00%3A00%3A00/0.parquet", "SELECT 1 AS k, TIMESTAMPTZ '2024-06-01 03:00:00+00' AS ts")
done = lockstep("sql", "--table", f"t={TMP}/t", "--out", TMP / "out", "--workers", 1, "SELECT k, ts FROM t")
if done.returncode == 0 and sql(f"SELECT ts = TIMESTAMPTZ '2024-06-01 03:00:00+00' FROM '{TMP}/out/*.parquet'") == [(True,)]:
    bug("status 0 with the stored instant")
held(done.said)
