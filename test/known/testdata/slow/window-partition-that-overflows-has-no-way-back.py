"""These should give DuckDB's answer, and fail with "no room for the values of one group or one row":

1. A window of which one partition has rows of 10 kB, while all others are tiny. The control is that partition alone.
2. A window that is begun with 8 GiB and resumed with 128 MiB. The control begins with 128 MiB.
3. The same for the medians of two groups of 8 million numbers.
"""
from case import *
from _rounds import Job

write(TMP / "uneven/0.parquet", "SELECT i AS id, if(i % 100 = 0, -1, i % 5000) AS k, if(i % 100 = 0, repeat(md5(i::VARCHAR), 300), 'x') AS s FROM range(1000000) t(i)", ", ROW_GROUP_SIZE 20000")
write(TMP / "alone/0.parquet", f"FROM '{TMP}/uneven/0.parquet' WHERE k = -1", ", ROW_GROUP_SIZE 2048")
write(TMP / "even/0.parquet", "SELECT i AS id, i % 4 AS k, repeat(md5(i::VARCHAR), 3) AS s FROM range(1200000) t(i)", ", ROW_GROUP_SIZE 20000")
write(TMP / "numbers/0.parquet", "SELECT i % 2 AS k, (hash(i) % 1000000007)::BIGINT AS x FROM range(16000000) t(i)")
window, median = "SELECT id, s, row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM {}", "SELECT k, median(x) AS m FROM {} GROUP BY k"


def command(query, table, out):
    return ["sql", query.format("t"), "--table", f"t={TMP / table}", "--out", TMP / out, "--workers", 3]


def wrong(query, table, out, first_memory=None):
    if first_memory:
        first = Job(*command(query, table, out), "--memory", first_memory, *faults({"on": {"event": "opened"}, "do": "freeze", "share": 1}), name=out)
        first.until("fault")
        first.stop()
    done = lockstep(*command(query, table, out), "--memory", "128MiB", timeout=100)
    return done.said[-100:] if done.returncode else None if holds(TMP / out, query.format(f"'{TMP / table}/0.parquet'")) else "a wrong answer"


if why := wrong(window, "alone", "control1") or wrong(window, "even", "control2") or wrong(median, "numbers", "control3"):
    cannot(why)
found = [f"{n}: {why}" for n, why in enumerate([wrong(window, "uneven", "out1"), wrong(window, "even", "out2", "8GiB"), wrong(median, "numbers", "out3", "8GiB")], 1) if why]
if found:
    bug("; ".join(found))
held()
