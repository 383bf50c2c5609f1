"""A query joins two tables on 6 workers that live for 12 s, on links of 10 Mbit/s. The smaller table has 20 MB, so its broadcast must be given up."""
from case import *
import numpy as np, pyarrow as pa, pyarrow.parquet as pq

BUCKET, draw = start_s3(), np.random.default_rng(1)
pq.write_table(pa.table({"k": range(40000), "v": [draw.bytes(500) for _ in range(40000)]}), BUCKET / "r.parquet", row_group_size=1000)
write(BUCKET / "l.parquet", "SELECT i AS id, if(i % 1000 = 0, i // 1000, -1 - i % 7) AS k FROM range(3000000) t(i)")
RIGHT = f"FROM '{BUCKET}/l.parquet' JOIN '{BUCKET}/r.parquet' USING (k)"
WORKERS = ["--workers", 6, "--link-rate", "10mbit", "--lifetime", "12s"]

done = lockstep("join", "--left", "s3://test/l.parquet", "--right", "s3://test/r.parquet", "--on", "k", "--out", "s3://test/joined", *WORKERS)
if done.returncode or not holds(BUCKET / "joined", RIGHT):
    cannot(f"the join fails too: {done.said}")
took = done.wall
done = lockstep("sql", "SELECT * FROM l JOIN r USING (k)", "--table", "l=s3://test/l.parquet", "--table", "r=s3://test/r.parquet", "--out", "s3://test/out", *WORKERS)
if done.returncode:
    bug(f"join took {took:.0f} s, and sql has status {done.returncode} after {done.wall:.0f} s: {done.said.split('lockstep: ')[-1]}")
if not holds(BUCKET / "out", RIGHT):
    bug("the output is wrong")
held()
