"""A join takes over a minute on slow links, and so several rounds. It should read about as much as on fast links.
It reads more, since each round drops what it has read ahead.
"""
from _timed import *

generate(2_000_000)


def megabytes_read(name: str, rate: str) -> float:
    timed_join(name, "--workers", 2, "--plan", "lookup", "--link-rate", rate, "--report", TMP / "report", limit=600)
    return json.loads((TMP / "report").read_text())["store_bytes_read"] / 1e6


short, long = megabytes_read("short", "625mbit"), megabytes_read("long", "6mbit")
if len(rounds := events(TMP / "long", "saved")) < 2:
    cannot("the slow job had one round")
(bug if long > 1.1 * short else held)(f"it read {long:.0f} MB in {len(rounds)} rounds, and {short:.0f} on fast links")
