"""Times a collective from Python as `lockstep bench collectives` does from Go, and checks what it moves.

The arguments are the test, the megabytes that each rank has, and the file for the figures.
"""

import json
import pathlib
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

LINK = 625e6 / 8


def timed(r, call, repeats):
    """Returns the median of the calls' times, each on the rank where it was slowest, and the last result."""
    times = np.zeros(repeats)
    for i in range(repeats):
        r.barrier()
        began = time.perf_counter()
        result = call()
        times[i] = time.perf_counter() - began
    r.barrier()
    return float(np.median(r.all_reduce(times, "max"))), result


def barrier(r, _):
    return {"barrier_ms": 1e3 * timed(r, r.barrier, 1000)[0]}


def all_reduce(r, size):
    array = np.arange(size // 8, dtype="f8")
    seconds, total = timed(r, lambda: r.all_reduce(array, "sum"), 1)
    assert np.array_equal(total, array * r.ranks)
    return {"seconds": seconds, "over_ring": seconds / (2 * size * (r.ranks - 1) / r.ranks / LINK)}


def shuffle(r, size, key="sample"):
    """Only the table's own bytes count towards the link's use, and not those that stay on their rank."""
    draw, rows = np.random.default_rng(), size // 57
    numbers = pa.array(draw.integers(0, 2**63, rows))
    table = pa.table({
        "sample": numbers, "name": numbers.cast("str"), "position": draw.integers(0, 2**31, rows, "i4"),
        "quality": draw.random(rows), "depth": pa.array(draw.integers(0, 200, rows, "i4"), mask=draw.random(rows) < 0.1),
        "change": pa.array(["A>T", "deletion", "insertion"]).take(draw.integers(0, 3, rows)),
    })
    seconds, got = timed(r, lambda: r.shuffle(table, by=[key]), 1)
    sums = [np.array([len(t), pc.sum(t["position"]).as_py(), pc.sum(t["depth"]).as_py()]) for t in (table, got)]
    assert not r.all_reduce(sums[0] - sums[1], "sum").any() and got["sample"].cast("str") == got["name"]
    return {"seconds": seconds, "link_use": table.nbytes * (r.ranks - 1) / r.ranks / seconds / LINK}


TESTS = {"barrier": barrier, "all-reduce": all_reduce, "shuffle": shuffle, "shuffle-by-text": lambda r, size: shuffle(r, size, "name")}


def step(r):
    test, megabytes, path = r.args.split(maxsplit=2)
    r.shuffle({"k": [r.rank]}, by="k")  # Round 1 begins while links are punched, which no test should time.
    figures = TESTS[test](r, int(megabytes) * 10**6)
    if r.rank == 0:
        pathlib.Path(path).write_text(json.dumps(figures))
