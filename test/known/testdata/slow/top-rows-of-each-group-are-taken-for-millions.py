"""The three deepest calls of each of 100 samples are compared with each other, which is 90,000 pairs.
The query should run. It is refused, since the planner takes those 300 rows for a third of the table.
"""
from _queries import *

write(TMP / "calls.parquet", "SELECT i % 100 AS sample, i AS pos, hash(i) % 1000 AS dp FROM range(4000000) t(i)")
query = """WITH best AS (SELECT * FROM calls QUALIFY row_number() OVER (PARTITION BY sample ORDER BY dp DESC, pos) {})
           SELECT count(*) FROM best a, best b WHERE a.sample <> b.sample"""
if (control := ask(query.format("= 1"), calls=TMP / "calls.parquet")).rows != [("9900",)]:
    cannot(control.said)
if (done := ask(query.format("<= 3"), calls=TMP / "calls.parquet")).rows != [("89100",)]:
    bug(f"status {done.returncode}: {done.said}")
held()
