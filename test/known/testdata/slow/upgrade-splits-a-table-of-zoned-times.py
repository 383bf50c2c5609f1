"""A night that 08eb69c1 wrote and one that the same query writes now are refused as a table, though both hold plain instants."""
from case import *
import pandas as pd

NIGHT = "SELECT k, max(seen) AS seen FROM t GROUP BY k"
for zone, say in ("UTC", cannot), ("America/New_York", bug):
    place = Path(tempfile.mkdtemp(dir=TMP))
    pd.DataFrame({"k": [1, 2], "seen": pd.date_range("2024-03-09", periods=2, tz=zone, unit="us")}).to_parquet(place / "t.parquet")
    # Like 08eb69c1, DuckDB writes this result as instants with no zone's name.
    write(place / "nights/night=1/0.parquet", f"WITH t AS (FROM '{place}/t.parquet') {NIGHT}")
    for text, table, out in (NIGHT, "t.parquet", "nights/night=2"), ("SELECT k, seen FROM t", "nights", "month"):
        done = lockstep("sql", text, "--table", f"t={place / table}", "--out", place / out, "--workers", 1, "--no-namespaces")
    if not holds(place / "month", f"SELECT k, seen FROM '{place}/nights/*/*.parquet'"):
        say(done.said)
held()
