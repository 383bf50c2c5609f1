"""One of pandas' files has a list of 2^60 + 1 and an empty list, and pandas reads it exactly. Another has a list with a NULL.
The job should fail, or pandas should read the same integer from the output. It reads 2^60: the footer counts the empty list as a NULL,
and has no histogram of levels that tells them apart.
"""
import pandas as pd

from case import *

BIG = 2**60 + 1
(TMP / "r").mkdir()
pd.DataFrame({"k": [1, 2, 3]}).to_parquet(TMP / "l.parquet")
pd.DataFrame({"k": [1, 2], "v": [[BIG], []]}).to_parquet(TMP / "r/a.parquet")
pd.DataFrame({"k": [3], "v": [[5, None]]}).to_parquet(TMP / "r/b.parquet")
# The histogram gets a field number that no reader knows, and so is as absent as in an older writer's file.
data, histogram = (TMP / "r/a.parquet").read_bytes(), b"\x46\x00\x02\x00\x02"
(TMP / "r/a.parquet").write_bytes(data.replace(b"\x19" + histogram, b"\x29" + histogram))
if int(pd.read_parquet(TMP / "r/a.parquet").v[0][0]) != BIG:
    cannot("pandas rounds the input")
done = lockstep("join", "--left", TMP / "l.parquet", "--right", TMP / "r", "--on", "k", "--out", TMP / "out", "--workers", 1)
if done.returncode == 0 and (got := int(pd.read_parquet(TMP / "out").set_index("k").v[1][0])) != BIG:
    bug(f"status 0, and pandas reads {BIG} as {got}")
held(done.said)
