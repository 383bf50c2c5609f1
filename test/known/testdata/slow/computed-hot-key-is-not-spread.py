"""Nine rows in ten have one key, and eight workers join them by shuffle. In the control the key is a stored column.
A computed key should be spread as well. One worker gets all of its rows: samples read only stored keys.
"""
from _tables import *

ROWS = 2_000_000
write(TMP / "l/0.parquet", f"SELECT CASE WHEN i % 10 = 0 THEN i ELSE 7 END AS k, i AS v FROM range({ROWS}) t(i)", ", ROW_GROUP_SIZE 20000")
write(TMP / "r/0.parquet", f"SELECT i AS id FROM range({ROWS}) t(i)", ", ROW_GROUP_SIZE 20000")


def largest_share(out, key):
    must(lockstep("join", "--left", TMP / "l", "--right", TMP / "r", "--on", f"{key}=id", "--plan", "shuffle", "--workers", 8, "--out", TMP / out))
    return sql(f"SELECT max(num_rows) FROM parquet_file_metadata('{TMP}/{out}/*.parquet')")[0][0] / ROWS


if (share := largest_share("stored", "k")) > 0.5:
    cannot(f"the control has {share:.0%} of its rows in one file")
bug(f"one worker wrote {share:.0%} of the rows") if (share := largest_share("computed", "abs(k)")) > 0.5 else held()
