"""A sort's rows become so wide that one of a worker's 16 buckets takes longer to write than the worker lives.
The query should finish in more rounds. It fails: a round cannot be given less than one bucket (Deal, internal/engine/schedule).
"""
from case import *

start_s3()
write(TMP / "t/a.parquet", "SELECT md5(i::VARCHAR) AS s FROM range(150000) t(i)", ", ROW_GROUP_SIZE 8192")
columns = ", ".join(f"replace(s, '{digit}', '{letter}') AS {letter}{digit}" for digit in "0123456789abcdef" for letter in "xyz")
done = lockstep("sql", f"SELECT s, {columns} FROM t ORDER BY s", "--table", f"t={TMP}/t", "--workers", 2, "--link-rate", "8mbit", "--lifetime", "6s",
                "--codec", "snappy", "--out", "s3://test/out", timeout=600)
if "outlasted its workers" in done.said:
    bug(f"status {done.returncode}: {done.said}")
if done.returncode:
    cannot(done.said)
held("it is committed")
