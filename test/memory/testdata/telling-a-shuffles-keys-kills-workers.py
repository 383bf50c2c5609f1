"""A right join shuffles 48 million distinct keys on workers of 256 MiB, and one loses the store for five seconds in the last round.
Others then take its buckets with all their keys, or a further round tells those. Neither may kill a worker.
"""
from case import *

ROWS = 48_000_000
objects = start_s3()
write(TMP / "l/a.parquet", f"SELECT i::INTEGER AS k FROM range({ROWS}) t(i)", ", COMPRESSION zstd, PARQUET_VERSION v2")
write(TMP / "r/a.parquet", f"SELECT ({ROWS} + i)::INTEGER AS k, md5(i::VARCHAR) AS v FROM range(600000) t(i)")
RIGHT = f"SELECT k, v FROM '{TMP}/l/a.parquet' RIGHT JOIN '{TMP}/r/a.parquet' r USING (k)"


def join(out, *flags):
    done = lockstep("join", "--left", TMP / "l", "--right", TMP / "r", "--on", "k", "--how", "right", "--plan", "shuffle", "--workers", 4, "--memory", "256MiB",
                    "--link-rate", "600mbit", "--out", f"s3://test/{out}", "--report", TMP / "report.json", *flags, timeout=90)
    report = json.loads((TMP / "report.json").read_text())
    done.kills, done.rounds = done.stderr.count("for using more than 256 MiB"), len(report["rounds"])
    done.moved = any(w["rank"] == 1 and w["buckets"] for w in report["notes"]["second_copies"].get("work", []))
    return done


clean = join("clean")
if clean.returncode or clean.kills or not holds(objects / "clean", RIGHT):
    cannot(f"the join fails without a fault: {clean.said}")
done = join("out", *faults({"on": {"event": "began", "round": clean.rounds, "rank": 1}, "ranks": [1], "do": "cut-off", "from": ["store"], "for": "5s"}))
if done.returncode or done.kills:
    again = join("out")
    bug(f"after one worker was without the store for 5 s, {done.kills} were killed for their memory, and the status is {done.returncode}. "
        f"The same command again, with no fault: {again.kills} killed, status {again.returncode}: {again.said[-160:]}")
if not holds(objects / "out", RIGHT):
    bug("the output is wrong")
if done.rounds <= clean.rounds and not done.moved:
    cannot("the fault cost no round, and moved none of its victim's buckets")
held()
