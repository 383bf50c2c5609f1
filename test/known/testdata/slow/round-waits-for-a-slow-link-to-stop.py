"""One of eight links falls to a fiftieth of its rate in mid-round, and the others do that worker's share. The round should end when they are through.
It ends seconds later, since the order to stop reaches that worker behind its own downloads.
"""
import datetime

from _timed import *

generate(1_000_000)
timed_join("slow", "--workers", 8, "--link-rate", "16mbit", "--plan", "lookup", *faults({"on": {"event": "began", "rank": 5}, "at": "3s", "do": "slow", "ranks": [5], "rate": "320kbit"}))
stopped = {e["rank"]: datetime.datetime.fromisoformat(e["time"]).timestamp() for e in events(TMP / "slow", "finished")}
late = stopped.pop(5, 0) - max(stopped.values())
(bug if late > 1.5 else held)(f"the slow worker stopped {late:.1f} s after the last of the others")
