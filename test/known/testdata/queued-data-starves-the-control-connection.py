"""Four workers exchange 100 KB each way while all links are slowed to 200 kbit/s. None should be replaced, since all are slow alike.
They are, as having stopped answering: a link's queue then holds 5 s of data, and heartbeats wait behind it.
It shows in about two runs of three.
"""
from case import *

(TMP / "p.py").write_text("import os\ndef step(r):\n    for _ in range(2):\n        r.all_to_all([os.urandom(100000) for _ in range(r.ranks)])\n    return r.number < 2\n")
done = lockstep("run", TMP / "p.py", "--out", TMP / "out", "--workers", 4, "--memory", "256MiB", "--link-rate", "20mbit", "--events", TMP / "events",
                *faults({"on": {"event": "saved", "round": 1}, "do": "slow", "rate": "200kbit", "share": 1}), timeout=200)
if evicted := [e["reason"] for e in map(json.loads, (TMP / "events").read_text().splitlines()) if e["event"] == "evicted"]:
    bug(f"healthy workers were replaced: {evicted}")
if done.returncode:
    cannot(done.said)
held()
