"""docs/join.md says that with --memory 1GiB a row that goes to another worker may have 24 MiB. One of 21 MiB fails the join."""
import os

import pyarrow as pa
import pyarrow.parquet as pq
from case import TMP, bug, cannot, held, lockstep


def join(mib):
    left = TMP / f"{mib}.parquet"
    pq.write_table(pa.table({"k": [2, 4, 6], "b": [os.urandom(mib << 20) for _ in range(3)]}), left, row_group_size=1)
    return lockstep("join", "--left", str(left), "--right", str(TMP / "r.parquet"), "--on", "k", "--out", str(TMP / f"out{mib}"), "--workers", "2", "--memory", "1GiB", "--plan", "shuffle")


pq.write_table(pa.table({"k": list(range(70))}), TMP / "r.parquet")
if join(18).returncode:
    cannot("rows of 18 MiB fail too")
large = join(21)
bug(f"rows of 21 MiB give status {large.returncode}") if large.returncode else held()
