"""A table is filtered by an IN list of 165,000 integers, which is just under the limit on a query's length. Workers of 128 MiB must answer."""
from case import *

write(TMP / "t.parquet", "SELECT i id FROM range(2000) t(i)")


def run(out, values):
    (TMP / "q.sql").write_text(f"SELECT id FROM t WHERE id IN ({','.join(map(str, range(values)))})")
    done = lockstep("sql", "--file", TMP / "q.sql", "--table", f"t={TMP}/t.parquet", "--out", TMP / out, "--workers", 2, "--memory", "128MiB", timeout=120)
    return done, done.returncode == 0 and holds(TMP / out, f"FROM '{TMP}/t.parquet'")


control, right = run("control", 20000)
if not right:
    cannot(control.said)
done, right = run("out", 165000)
if not right:
    bug(f"status {done.returncode}: {done.said}")
held()
