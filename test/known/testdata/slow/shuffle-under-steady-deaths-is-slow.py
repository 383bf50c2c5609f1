"""One of 16 workers of a shuffle dies silently every second. The join should take at most 2.5 times as long as a clean one, as a lookup does.
It takes about three and a half times: every bucket waits for a dead worker's morsels to be read again and saved.
"""
from _timed import *

generate(1_500_000)
flags = ["--workers", 16, "--link-rate", "16mbit", "--plan", "shuffle"]
clean = timed_join("clean", *flags)
deaths = faults({"on": {"event": "began"}, "at": "2s", "every": "1s", "do": "kill-silently"})
judge_ratio("under deaths", timed_join("deaths", *flags, *deaths, limit=round(6 * clean)), clean, 2.5)
