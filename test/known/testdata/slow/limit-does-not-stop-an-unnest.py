"""SELECT * FROM v, unnest(genotypes) LIMIT 5 should cost about as much as with the limit below the unnest.
Every element of the table becomes a row, with a copy of its list, before five are kept.
"""
from _queries import *

if (made := ask("SELECT * FROM v", "--out", TMP / "v", v=cohort("v", 4000, 1000))).returncode:
    cannot(made.said)
control = ask("SELECT * FROM (SELECT * FROM v LIMIT 5), unnest(genotypes) AS g LIMIT 5", v=TMP / "v")
if len(control.rows) != 5:
    cannot(control.said)
done = ask("SELECT * FROM v, unnest(genotypes) AS g LIMIT 5", timeout=int(15 + 10 * control.wall), v=TMP / "v")
if len(done.rows) != 5 or done.cpu > 10 * control.cpu:
    bug(f"status {done.returncode} after {done.cpu:.0f} s of CPU, where a limit below the unnest takes {control.cpu:.1f} s")
held()
