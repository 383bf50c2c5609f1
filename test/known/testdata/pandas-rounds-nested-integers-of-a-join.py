"""P31: DuckDB, pyarrow and pandas read the output alike.

The right table is a pandas frame with a struct that holds 2^60 + 1, and no NULL: pandas reads it exactly. A left join leaves one row without a partner.
Then a table of two frames, of which one has lists of 2^60 + 1 and the other a list with a NULL: pandas reads the first exactly by itself.
The job should be refused, as a program's is, or pandas should read the same integers. It ends with status 0, and pandas gives 2^60.
Cause: a join gives pandas' nullable dtypes only to whole columns (internal/data/table), and never looks at integers in lists and structs.
Control: the same joins where every row has a partner, and no list a NULL.
"""
from case import *
import pandas as pd, pyarrow as pa

BIG, seen = 2**60 + 1, []


def frame(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pd.DataFrame(columns).to_parquet(path)


for kind, value, pick in ("struct", {"id": BIG}, "id"), ("list", [BIG], 0):
    for nulls in False, True:
        place = TMP / f"{kind}{nulls}"
        frame(place / "l/a.parquet", k=[1, 2, 3] if nulls else [1, 2])
        frame(place / "r/a.parquet", k=[1, 2], v=[value, value])
        if kind == "list":
            frame(place / "r/b.parquet", k=[3], v=[[5, None] if nulls else [5]])
        if int(pd.read_parquet(place / "r/a.parquet").v[0][pick]) != BIG:
            cannot("pandas rounds the input")
        done = lockstep("join", "--left", place / "l", "--right", place / "r", "--on", "k", "--how", "left", "--out", place / "out", "--workers", 1, timeout=60)
        if nulls and done.returncode in (1, 2) and "pandas" in done.said:
            continue
        if done.returncode:
            cannot(done.said)
        got = int(pd.read_parquet(place / "out").set_index("k").v[1][pick])
        if got != BIG:
            seen.append(f"{got} in a {kind}") if nulls else cannot("the control is rounded")
bug(f"status 0, and pandas reads {BIG} as " + " and ".join(seen)) if seen else held()
