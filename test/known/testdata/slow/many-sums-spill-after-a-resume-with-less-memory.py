"""A query of 300 sums is begun with 8 GiB, killed, and resumed with 128 MiB. It should write about as much as a new job with that memory.
It writes many times as much: whether an aggregate sorts its rows first is decided only once, for the first workers.
"""
from _tables import *

write(TMP / "t.parquet", "SELECT (hash(i) % 8000)::BIGINT k, (i % 1000) / 4 x, i % 300 g FROM range(40000) t(i)")
QUERY = "SELECT k, " + ", ".join(f"sum(x) FILTER (WHERE g = {i}) c{i}" for i in range(300)) + " FROM t GROUP BY 1"


def command(out: str, memory: str) -> list[object]:
    return ["sql", QUERY, "--table", f"t={TMP}/t.parquet", "--out", TMP / out, "--workers", 3, "--memory", memory]


def megabytes_written(out: str) -> float:
    must(lockstep(*command(out, "128MiB"), "--report", TMP / "report", timeout=600))
    assert holds(TMP / out, f"WITH t AS (FROM '{TMP}/t.parquet') {QUERY}")
    return json.loads((TMP / "report").read_text())["store_bytes_written"] / 1e6


first = start(*command("resumed", "8GiB"), "--events", TMP / "events", *faults({"on": {"event": "opened"}, "do": "freeze", "role": "coordinator"}))
if not wait_for(lambda: events(TMP / "events", "opened")):
    cannot("the first job opened no round")
first.kill()
first.wait()
resumed, new = megabytes_written("resumed"), megabytes_written("new")
(bug if resumed > 3 * new else held)(f"the resumed job wrote {resumed:.0f} MB, and a new one {new:.0f}")
