"""One file has a struct with 9999-12-31 in microseconds. Another has rows, in all of which that struct is NULL, and declares nanoseconds.
The job is refused, and calls the first file unreadable. A flat column like that, or a second file with no rows, is joined.
AllNull (internal/parquet/extent.go) does not know it of a nested column with rows, so Unite takes the finer unit.
"""
from case import *

write(TMP / "left/a.parquet", "SELECT 1::BIGINT AS k, {t: TIMESTAMP '9999-12-31'} AS s")
write(TMP / "left/b.parquet", "SELECT 1::BIGINT AS k, NULL::STRUCT(t TIMESTAMP_NS) AS s")
write(TMP / "right/a.parquet", "SELECT 1::BIGINT AS k")
done = lockstep("join", "--left", TMP / "left", "--right", TMP / "right", "--on", "k", "--out", TMP / "out", "--workers", 1, "--memory", "256MiB")
if "finer unit" in done.said:
    bug(done.said)
if done.returncode:
    cannot(done.said)
held()
