"""A duration cannot be compared with its mean once a job has written that. One query may do it, and 08eb69c1 does it in two."""
from case import *
import pandas as pd

pd.DataFrame({"k": [1, 1, 2], "wait": pd.to_timedelta([1, 5, 3], unit="s")}).to_parquet(TMP / "t.parquet")
MEANS, SLOW = "SELECT k, avg(wait) AS mean FROM t GROUP BY k", "SELECT k, wait FROM t JOIN means USING (k) WHERE wait > mean"
for out, text, more in ("one", f"WITH means AS ({MEANS}) {SLOW}", []), ("means", MEANS, []), ("two", SLOW, ["--table", f"means={TMP}/means"]):
    done = lockstep("sql", text, "--table", f"t={TMP}/t.parquet", *more, "--out", TMP / out, "--workers", 1, "--no-namespaces")
for out, say in ("one", cannot), ("two", bug):
    if not holds(TMP / out, f"WITH t AS (FROM '{TMP}/t.parquet'), means AS ({MEANS}) {SLOW}"):
        say(done.said)
held()
