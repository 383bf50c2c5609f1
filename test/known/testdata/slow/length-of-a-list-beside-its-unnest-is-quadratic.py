"""A query takes len(genotypes) after unnest(genotypes), for 4,000 samples. It should cost about as much as with the length in a subquery.
Each element gets a copy of its row's whole list, which takes minutes.
"""
from _queries import *

v = cohort("v", 4000, 1000)
query = "SELECT pos, count_if(g.GT = '0/1') / any_value({}) FROM {}, unnest(genotypes) AS g GROUP BY pos ORDER BY pos"
control = ask(query.format("n", "(SELECT *, len(genotypes) AS n FROM v)"), v=v)
if len(control.rows) != 1000:
    cannot(control.said)
done = ask(query.format("len(genotypes)", "v"), timeout=int(15 + 10 * control.wall), v=v)
if done.rows != control.rows or done.cpu > 10 * control.cpu:
    bug(f"status {done.returncode} after {done.cpu:.0f} s of CPU, where the length in a subquery takes {control.cpu:.1f} s")
held()
