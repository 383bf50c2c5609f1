"""Two nights' outputs of one query are refused as a table, since their types follow the data. 08eb69c1 reads its own."""
from case import *
import pandas as pd


def waits(path, rows):  # 120,000 waits of a day are over 292 years.
    pd.DataFrame({"k": "a", "wait": pd.to_timedelta([1] * rows, unit="D").as_unit("ns")}).to_parquet(path)


def query(text, table, out):
    return lockstep("sql", text, "--table", f"t={table}", "--out", out, "--workers", 1, "--no-namespaces")


def month(value, make, *nights):
    place = Path(tempfile.mkdtemp(dir=TMP))
    for n, night in enumerate(nights):
        make(place / f"{n}.parquet", night)
        done = query(f"SELECT k, {value} AS v FROM t GROUP BY k", place / f"{n}.parquet", place / f"nights/night={n}")
        if done.returncode:
            cannot(done.said)
    done = query("SELECT k, sum(v) / 1e9 AS v FROM t GROUP BY k", place / "nights", place / "month")
    return [] if holds(place / "month", f"SELECT k, {value} / 1e9 FROM '{place}/*.parquet' GROUP BY k") else [done.said]


if failures := month("sum(wait)", waits, 100_000, 90_000):
    cannot(failures)
if failures := month("sum(wait)", waits, 100_000, 120_000):
    bug("\n".join(failures))
held()
