"""40,000 rows are ranked by a text of 12.8 KB with 100 different values, on workers of 256 MiB. Without a dictionary that is exact.
With one it should be too, but workers are killed for their memory until the job fails.
"""
from case import *

rows = "SELECT i AS id, repeat(md5((hash(i) % 100)::VARCHAR), 400) AS text FROM range(40000) t(i)"
query = "SELECT id, dense_rank() OVER (ORDER BY text) AS place FROM t"
write(TMP / "plain.parquet", rows, ", DICTIONARY_SIZE_LIMIT 0")
write(TMP / "dictionary.parquet", rows)


def failure(table):
    out = TMP / table
    done = lockstep("sql", "--table", f"t={TMP}/{table}.parquet", query, "--out", out, "--workers", 3, "--memory", "256MiB", timeout=55)
    if done.returncode or not holds(out, query.replace("FROM t", f"FROM ({rows})")):
        return f"status {done.returncode}: {done.said[-150:]}"


if why := failure("plain"):
    cannot(f"the control failed: {why}")
if why := failure("dictionary"):
    bug(why)
held()
