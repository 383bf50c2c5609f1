"""Two tables of 300,000 rows are joined ON a.id IS NOT DISTINCT FROM b.id. That should be as quick as on a struct of the id, or be refused.
It tests every pair, for many minutes.
"""
from _queries import *

table("t", "SELECT nullif(i, 7) AS id FROM range(300000) _(i)")
control = ask("SELECT count(*) FROM t a JOIN t b ON {'k': a.id} = {'k': b.id}")
if control.rows != [("300000",)]:
    cannot(control.said)
done = ask("SELECT count(*) FROM t a JOIN t b ON a.id IS NOT DISTINCT FROM b.id", timeout=int(20 + 10 * control.wall))
if done.returncode != 2 and done.rows != control.rows:
    bug(f"status {done.returncode} after {done.wall:.0f} s, where the same join on a struct takes {control.wall:.1f} s")
held()
