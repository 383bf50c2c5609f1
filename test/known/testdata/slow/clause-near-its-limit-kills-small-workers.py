"""A clause has just under the most terms that workers of 128 MiB are allowed, and many are columns. It should answer or be refused, but they are killed.
Every term is taken for 1 KiB, which is too little for such a clause. Control: a quarter of the items.
"""
from case import *

write(TMP / "t.parquet", "SELECT i AS id, i % 7 AS j FROM range(50) t(i)")


def run(items):
    (TMP / "q.sql").write_text(f"SELECT id FROM t WHERE id IN ({','.join(f'j*j*j*j+{i}' for i in range(items))})")
    return lockstep("sql", "--file", TMP / "q.sql", "--table", f"t={TMP}/t.parquet", "--out", TMP / str(items), "--workers", 1, "--memory", "128MiB", timeout=90)


if (control := run(2975)).returncode:
    cannot(control.said)
done = run(11900)
held() if done.returncode in (0, 2) and "for using more" not in done.stderr else bug(f"status {done.returncode}: {done.said[-200:]}")
