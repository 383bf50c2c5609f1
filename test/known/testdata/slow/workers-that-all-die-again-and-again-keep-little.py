"""Every worker of a lookup is killed each time that 40% of a clean run has passed. The join should take at most three times as long as that one.
It takes over four times: its waves are sized for the stated lifetime, so most lives end before their first seal.
"""
from _timed import *

generate(2_000_000)
flags = ["--workers", 8, "--link-rate", "16mbit", "--plan", "lookup"]
clean = timed_join("clean", *flags)
gap = f"{0.4 * clean:.1f}s"
deaths = faults({"on": {"event": "began"}, "at": gap, "every": gap, "times": 30, "do": "kill", "share": 1})
judge_ratio("under deaths", timed_join("deaths", *flags, *deaths, limit=round(4 * clean)), clean, 3)
