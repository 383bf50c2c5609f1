"""A query makes a column of each of 500 samples, as genotypes[1].GT. It should cost about as much as unnest(genotypes).
Each subscript decodes the whole list, so the time grows with the square of the samples.
"""
from _queries import *

samples, v = 500, cohort("v", 500, 5000)
control = ask("SELECT pos, g.sample, g.GT FROM v, unnest(genotypes) AS g", "--out", TMP / "long", v=v)
if control.returncode:
    cannot(control.said)
columns = ", ".join(f"genotypes[{s}].GT AS s{s}" for s in range(1, samples + 1))
done = ask(f"SELECT pos, {columns} FROM v", "--out", TMP / "matrix", timeout=int(20 + 10 * control.wall), v=v)
if done.returncode or done.cpu > 10 * control.cpu:
    bug(f"status {done.returncode} after {done.cpu:.0f} s of CPU, where a row for each of the same values takes {control.cpu:.1f} s")
held()
