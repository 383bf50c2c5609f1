"""NOT EXISTS (SELECT 1 FROM range(300000) r(n) WHERE n = id) should take about as long as with the range in a WITH table.
Each of 100,000 rows scans the whole range.
"""
from _queries import *

table("t", "SELECT 4 * i AS id FROM range(100000) _(i)")
query = "{} SELECT count(*) FROM t WHERE NOT EXISTS (SELECT 1 FROM {} WHERE n = id)"
control = ask(query.format("WITH r AS (FROM range(300000) _(n))", "r"))
if control.rows != [("25000",)]:
    cannot(control.said)
limit = int(20 + 10 * control.wall)
done = ask(query.format("", "range(300000) r(n)"), timeout=limit)
if done.rows != control.rows:
    bug(f"status {done.returncode} after {done.wall:.0f} s, where the same query with a WITH table takes {control.wall:.1f} s")
held()
