"""A moving sum over 1,000 rows is exact on 4 workers of 128 MiB, and should be on 32.
There it fails for want of memory, since every worker gets the summaries of every segment.
"""
from case import *

write(TMP / "t/0.parquet", "SELECT hash(i) AS id, (hash(i, 1) % 1000)::INT AS v, md5(i::VARCHAR) AS s FROM range(3000000) t(i)")
query = "SELECT id, s, (sum(v) OVER (ORDER BY id ROWS BETWEEN 999 PRECEDING AND CURRENT ROW))::BIGINT AS recent FROM t"


def run(workers):
    out = TMP / f"out{workers}"
    done = lockstep("sql", "--table", f"t={TMP}/t", query, "--out", out, "--workers", workers, "--memory", "128MiB", timeout=55)
    done.exact = done.returncode == 0 and holds(out, query.replace("FROM t", f"FROM '{TMP}/t/0.parquet'"))
    return done


if not (few := run(4)).exact:
    cannot(f"the control failed: {few.said}")
if (many := run(32)).returncode == 124:
    cannot("32 workers were too slow on this machine")
if not many.exact:
    bug(f"4 workers are exact, and 32 end with status {many.returncode}: {many.said[-170:]}")
held()
