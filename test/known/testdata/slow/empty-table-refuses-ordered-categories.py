"""A query on ordered categories is refused on a night when one of its tables has no rows. 08eb69c1 answers it exactly."""
from case import *
import pandas as pd

frame = pd.DataFrame({"k": [1, 1], "g": pd.Categorical(["low", "mid"], ["low", "mid", "high"], ordered=True)})
frame.to_parquet(TMP / "a.parquet")
for rows, say in (1, cannot), (0, bug):
    frame.head(rows).to_parquet(TMP / f"{rows}.parquet")
    for n, query in enumerate(["SELECT max(g) AS g FROM (SELECT g FROM a UNION ALL SELECT g FROM b)",
                               "SELECT max(a.g) AS g FROM a LEFT JOIN b USING (k) WHERE a.g > b.g OR b.g IS NULL"]):
        out = TMP / f"out{rows}{n}"
        done = lockstep("sql", query, "--table", f"a={TMP}/a.parquet", "--table", f"b={TMP}/{rows}.parquet", "--out", out, "--workers", 1, "--no-namespaces")
        if not holds(out, "SELECT 'mid'"):
            say(done.said)
held()
