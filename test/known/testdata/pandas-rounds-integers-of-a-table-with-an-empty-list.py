"""One of pandas' files has a list of 2^60 + 1 and an empty list, and pandas reads it exactly. Another has a list with a NULL.
The job should fail, or pandas should read the same integer from the output. It reads 2^60: the footer counts the empty list as a NULL.
"""
import pandas as pd

from case import *

BIG = 2**60 + 1
(TMP / "r").mkdir()
pd.DataFrame({"k": [1, 2, 3]}).to_parquet(TMP / "l.parquet")
pd.DataFrame({"k": [1, 2], "v": [[BIG], []]}).to_parquet(TMP / "r/a.parquet")
pd.DataFrame({"k": [3], "v": [[5, None]]}).to_parquet(TMP / "r/b.parquet")
if int(pd.read_parquet(TMP / "r/a.parquet").v[0][0]) != BIG:
    cannot("pandas rounds the input")
done = lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r", "--on", "k", "--out", TMP / "out", "--workers", 1)
if done.returncode == 0 and (got := int(pd.read_parquet(TMP / "out").set_index("k").v[1][0])) != BIG:
    bug(f"status 0, and pandas reads {BIG} as {got}")
held(done.said)
