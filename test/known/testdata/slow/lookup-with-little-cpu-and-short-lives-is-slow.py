"""A lookup runs on workers with a tenth of a core, first with long lives and then with lives of 5 s, of which a cold start takes one.
The second run should take little longer. It can take twice as long, or fail: each round that outlasts its workers costs a life.
"""
from _tables import *

write(TMP / "l.parquet", "SELECT i AS id, (hash(i) % 3000)::BIGINT AS k FROM range(1500000) t(i)")
write(TMP / "r.parquet", "SELECT i % 3000 AS k, i AS v FROM range(90000) t(i)")
join = ["join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--plan", "lookup", "--workers", 4, "--cores", 0.1, "--cold-start", "1s"]
long = must(lockstep(*join, "--out", TMP / "long"))
short = lockstep(*join, "--out", TMP / "short", "--lifetime", "5s")
said = f"{short.wall:.0f} s against {long.wall:.0f} s, with status {short.returncode}"
if short.returncode or short.wall > 1.5 * long.wall:
    bug(f"{said}: {short.said}")
held(said)
