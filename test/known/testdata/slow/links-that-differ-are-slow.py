"""The links of 16 workers have 3, 6, 9 and 12 Mbit/s. The join should take little longer than on even links of the same sum.
It takes about 1.3 times as long: the first round is lost to finding the links.
"""
from _timed import *

generate(3_000_000)
even = timed_join("even", "--workers", 16, "--link-rate", "7.5mbit")
slow = faults(*({"on": {"event": "started", "rank": r}, "do": "slow", "ranks": [r], "rate": f"{3 + r % 4 * 3}mbit"} for r in range(16)))
judge_ratio("on uneven links", timed_join("uneven", "--workers", 16, "--link-rate", "12mbit", *slow), even, 1.25)
