"""A sort has so few rows that they get one bucket, and they are so wide that this takes longer to write than a worker lives. It must finish in more rounds."""
from case import *

objects = start_s3()
write(TMP / "t/a.parquet", "SELECT md5(i::VARCHAR) AS s FROM range(12000) t(i)", ", ROW_GROUP_SIZE 8192")
columns = ", ".join(f"replace(s, '{digit}', '{letter}') AS {letter}{digit}" for digit in "0123456789abcdef" for letter in "xyz")
done = lockstep("sql", f"SELECT s, {columns} FROM t ORDER BY s", "--table", f"t={TMP}/t", "--workers", 2, "--link-rate", "8mbit", "--lifetime", "6s",
                "--codec", "snappy", "--out", "s3://test/out", timeout=600)
if done.returncode or not holds(objects / "out", f"SELECT s, {columns} FROM '{TMP}/t/a.parquet'"):
    bug(f"status {done.returncode}: {done.said}")
if (keys := sql(f"SELECT s FROM '{objects}/out/*.parquet'")) != sorted(keys):
    bug("the rows are out of order")
held()
