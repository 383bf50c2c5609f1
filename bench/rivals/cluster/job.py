"""What the distributed rivals share: their arguments, and how a join or a query is timed."""

import argparse
import json
import pathlib
import sys
import time

# The share of the left table, or of each table of a query, that is joined first, untimed, so that code is compiled and connections are open.
WARM_UP_SHARE = 0.1
START_TIMEOUT_SECONDS = 120


def arguments(about):
    parser = argparse.ArgumentParser(description=about, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--left", metavar="URL")
    parser.add_argument("--right", metavar="URL")
    parser.add_argument("--on", type=lambda keys: keys.split(","), metavar="KEYS")
    parser.add_argument("--file", type=pathlib.Path, help="a query to run instead of the join")
    parser.add_argument("--table", action="append", type=lambda table: table.split("=", 1), metavar="NAME=URL")
    parser.add_argument("--out", required=True, metavar="URL", help="must be new; the warm-up writes to URL-warm-up")
    parser.add_argument("--machines", required=True, type=int, help="how many work, not counting the leader")
    parser.add_argument("settings", nargs="*", type=lambda setting: setting.split("=", 1), metavar="SETTING=VALUE")
    options = parser.parse_args()
    if not (options.table if options.file else options.left and options.right and options.on):
        parser.error("give --left, --right and --on, or --file and --table")
    options.settings = dict(options.settings)
    return options


def await_machines(count, wanted):
    """Returns once count() is the number wanted, so that no figure is from part of the cluster."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while count() != wanted:
        if time.monotonic() > deadline:
            sys.exit(f"{count()} machines are ready, not {wanted}; see daemon.log on each")
        time.sleep(0.5)


def measure(join, options, **facts):
    """Prints one JSON line. join(out, share) lists the tables, joins that share, and commits."""

    def seconds(out, share):
        began = time.monotonic()
        join(out, share)
        return round(time.monotonic() - began, 2)

    warm_up = seconds(options.out.rstrip("/") + "-warm-up", WARM_UP_SHARE)
    timed = seconds(options.out, 1)
    print(json.dumps({**facts, "machines": options.machines, "settings": options.settings,
                      "warm_up_seconds": warm_up, "seconds": timed}), flush=True)
