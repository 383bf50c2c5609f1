"""A sort's rows are so wide that a bucket takes longer to write than a worker lives. It must finish in more rounds.
The smaller table gets one bucket, and the larger 16 for each worker. That one takes about 850 s, which its links and lifetimes set.
"""
from case import *

objects = start_s3()
columns = ", ".join(f"replace(s, '{digit}', '{letter}') AS {letter}{digit}" for digit in "0123456789abcdef" for letter in "xyz")
for rows, seconds in (12000, 600), (150000, 1200):
    write(TMP / "t/a.parquet", f"SELECT md5(i::VARCHAR) AS s FROM range({rows}) t(i)", ", ROW_GROUP_SIZE 8192")
    done = lockstep("sql", f"SELECT s, {columns} FROM t ORDER BY s", "--table", f"t={TMP}/t", "--workers", 2, "--link-rate", "8mbit", "--lifetime", "6s",
                    "--codec", "snappy", "--out", f"s3://test/{rows}", timeout=seconds)
    if done.returncode or not holds(objects / str(rows), f"SELECT s, {columns} FROM '{TMP}/t/a.parquet'"):
        bug(f"status {done.returncode} with {rows} rows: {done.said}")
    if (keys := sql(f"SELECT s FROM '{objects}/{rows}/*.parquet'")) != sorted(keys):
        bug(f"{rows} rows are out of order")
held()
