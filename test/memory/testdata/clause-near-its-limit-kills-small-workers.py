"""Clauses have just under the most terms that a worker of 128 MiB is allowed. Each must be answered, and a larger one refused. No worker may be killed."""
from case import *

write(TMP / "t.parquet", "SELECT i AS id, i % 7 AS j, i::VARCHAR AS s FROM range(50) t(i)")
for n, (condition, rows) in enumerate([
    ("id IN (" + ",".join(f"j*j*j*j+{i}" for i in range(10400)) + ")", [i for i in range(50) if i >= (i % 7) ** 4]),
    (" OR ".join(f"id=j+{i}" for i in range(40, 20900)), range(42, 50)),
    (" OR ".join(f"s='{i}'" for i in range(40, 34900)), range(40, 50)),
    (" OR ".join(f"j*j IN({i},-{i})" for i in range(30, 17400)), range(6, 50, 7)),
    ("id IN (" + ",".join(f"j*j*j*j+{i}" for i in range(11900)) + ")", None),
]):
    (TMP / "q.sql").write_text(f"SELECT id FROM t WHERE {condition}")
    done = lockstep("sql", "--file", TMP / "q.sql", "--table", f"t={TMP}/t.parquet", "--out", out := TMP / str(n), "--workers", 1, "--memory", "128MiB", timeout=90)
    right = holds(out, f"SELECT unnest({list(rows)})") if rows else done.returncode == 2
    if not right or "for using more than" in done.stderr:
        bug(f"{condition[:40]}: status {done.returncode}: {done.said}")
held()
