"""Four workers exchange 300 KB each way while all links are slowed to 200 kbit/s. None should be replaced, since all are slow alike.
They are, as cut off: a link's queue then holds 5 s of data, so a link is given up, and a new one cannot be made through the queue in time.
Without --require-direct the job turns to the store, and then loses workers only if that is behind the same links.
"""
from case import *

(TMP / "p.py").write_text("import os\ndef step(r):\n    for _ in range(2):\n        r.all_to_all([os.urandom(300000) for _ in range(r.ranks)])\n    return r.number < 2\n")
done = lockstep("run", TMP / "p.py", "--out", TMP / "out", "--workers", 4, "--require-direct", "--memory", "256MiB", "--link-rate", "20mbit", "--events", TMP / "events",
                *faults({"on": {"event": "saved", "round": 1}, "do": "slow", "rate": "200kbit", "share": 1}), timeout=170)
if evicted := [e["reason"] for e in map(json.loads, (TMP / "events").read_text().splitlines()) if e["event"] == "evicted"]:
    bug(f"healthy workers were replaced: {evicted}")
if done.returncode:
    cannot(done.said)
held()
