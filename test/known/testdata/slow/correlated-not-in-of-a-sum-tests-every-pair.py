"""A correlated NOT IN of pos + 1, on 400,000 rows each side, should take about as long as the same NOT EXISTS.
It tests each call against each site of its chromosome, for many minutes.
"""
from _queries import *

table("calls", "SELECT i % 4 AS chrom, i * 3 AS pos FROM range(400000) _(i)")
table("sites", "SELECT i % 4 AS chrom, i * 7 AS pos FROM range(400000) _(i)")
control = ask("SELECT count(*) FROM calls c WHERE NOT EXISTS (SELECT 1 FROM sites s WHERE s.chrom = c.chrom AND s.pos + 1 = c.pos)")
if control.returncode:
    cannot(control.said)
done = ask("SELECT count(*) FROM calls c WHERE pos NOT IN (SELECT pos + 1 FROM sites s WHERE s.chrom = c.chrom)", timeout=int(20 + 10 * control.wall))
if done.rows != control.rows:
    bug(f"status {done.returncode} after {done.wall:.0f} s, where NOT EXISTS takes {control.wall:.1f} s")
held()
