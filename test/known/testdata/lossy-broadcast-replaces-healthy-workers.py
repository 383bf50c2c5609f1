"""A root broadcasts 2 MB to three workers while all links lose 25% of their packets. None should be replaced, since all are lossy alike.
By chance some are, as starved: the links that a broadcast leaves idle seem far better (internal/coordinator/detector/starvation.go).
"""
from case import *

(TMP / "p.py").write_text("import os\ndef step(r):\n    r.broadcast(os.urandom(2000000))\n    return r.number < 3\n")
done = lockstep("run", TMP / "p.py", "--out", TMP / "out", "--workers", 4, "--memory", "256MiB", "--link-rate", "20mbit", "--events", TMP / "events",
                *faults({"on": {"event": "saved", "round": 1}, "do": "lose", "loss": 0.25, "from": ["peers"], "share": 1}), timeout=200)
if evicted := [e["reason"] for e in map(json.loads, (TMP / "events").read_text().splitlines()) if e["event"] == "evicted"]:
    bug(f"healthy workers were replaced: {evicted}")
if done.returncode:
    cannot(done.said)
held()
