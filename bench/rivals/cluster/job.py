"""What the distributed rivals share: their arguments, and how a join or a query is timed."""

import argparse
import json
import pathlib
import re
import sys
import time
from collections.abc import Callable

# The share of the left table, or of each table of a query, that is joined first, untimed, so that code is compiled and connections are open.
WARM_UP_SHARE = 0.1
START_TIMEOUT_SECONDS = 120


def arguments(about):
    parser = argparse.ArgumentParser(description=about, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--left", metavar="URL")
    parser.add_argument("--right", metavar="URL")
    parser.add_argument("--on", type=lambda keys: keys.split(","), metavar="KEYS")
    parser.add_argument("--file", type=pathlib.Path, help="a query to run instead of the join")
    parser.add_argument("--queries", type=pathlib.Path, metavar="DIR", help="or several, each of which writes to URL/NAME")
    parser.add_argument("--small", metavar="URL", help="has a small table of each name, on which --queries warm up")
    parser.add_argument("--table", action="append", type=lambda table: table.split("=", 1), metavar="NAME=URL")
    parser.add_argument("--out", required=True, metavar="URL", help="must be new; the warm-up writes to URL-warm-up")
    parser.add_argument("--machines", required=True, type=int, help="how many work, not counting the leader")
    parser.add_argument("settings", nargs="*", type=lambda setting: setting.split("=", 1), metavar="SETTING=VALUE")
    options = parser.parse_args()
    if not (options.table if options.file or options.queries and options.small else options.left and options.right and options.on):
        parser.error("give --left, --right and --on, or --file and --table, or --queries, --table and --small")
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


def measure_queries(query: Callable[[str, dict[str, str], str], None], options: argparse.Namespace, **facts: object) -> None:
    """The same for --queries. query(text, tables, out) lists the tables, answers, and commits. One that fails has no seconds."""

    def seconds(path: pathlib.Path, tables: dict[str, str], out: str) -> float | None:
        began, text = time.monotonic(), path.read_text()
        try:
            query(text, {name: url for name, url in tables.items() if re.search(rf"\b{name}\b", text)}, f"{out}/{path.stem}")
        except Exception as failure:
            print(path.stem, "failed:", str(failure)[:500], flush=True)
            return None
        return round(time.monotonic() - began, 2)

    paths, small = sorted(options.queries.glob("*.sql")), {name: f"{options.small}/{name}" for name, _ in options.table}
    warm_up = {path.stem: seconds(path, small, f"{options.out}-warm-up") for path in paths}
    timed = {path.stem: warm_up[path.stem] and seconds(path, dict(options.table), options.out) for path in paths}
    print(json.dumps({**facts, "machines": options.machines, "settings": options.settings,
                      "warm_up_seconds": warm_up, "seconds": timed}), flush=True)
