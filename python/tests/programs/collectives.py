"""Calls every collective with drawn values, and checks each result.

The arguments are the number of rounds, the seconds to pause between calls, and 1 if a replacement is to draw
the same values as the worker before it. The output has each number below rounds x ranks x 100 once.
"""

import functools
import random
import time

import numpy as np
import pyarrow as pa

ROWS = 100
LONG = 70_000  # elements of an array that is divided among the ranks


def step(r):
    rounds, pause, deterministic = map(float, r.args.split())
    random.seed(f"{r.number} {r.rank}" if deterministic else None)
    previous = r.load()
    assert (previous is None) == (r.number == 1)
    assert previous is None or r.all_gather(previous[r.rank]) == previous

    mine = random.randrange(10**6)
    drawn = r.all_gather(mine)
    assert len(drawn) == r.ranks and drawn[r.rank] == mine
    for check in (with_a_root, reductions, large_arrays, between_pairs, shuffle):
        time.sleep(pause)
        check(r, drawn, mine)
        r.barrier()
    r.save(drawn)
    return r.number < rounds


def with_a_root(r, drawn, mine):
    for root in (0, r.ranks - 1, drawn[0] % r.ranks):
        here = r.rank == root
        assert r.broadcast(mine, root=root) == drawn[root]
        assert r.gather(mine, root) == (drawn if here else None)
        assert r.scatter([(mine, to) for to in range(r.ranks)] if here else None, root) == (drawn[root], r.rank)
        assert r.reduce(mine, "sum", root) == (sum(drawn) if here else None)
        assert r.reduce([mine], lambda a, b: a + b, root=root) == (drawn if here else None)


def reductions(r, drawn, mine):
    for op, of in (("sum", sum), ("min", min), ("max", max)):
        assert r.all_reduce(mine, op) == of(drawn)
        assert r.scan(mine, op) == of(drawn[: r.rank + 1])
        assert r.all_reduce(np.array([mine, -mine]), op).tolist() == [of(drawn), of(-d for d in drawn)]
        assert r.reduce_scatter([mine * to for to in range(r.ranks)], op) == of(d * r.rank for d in drawn)
    assert r.all_reduce(f"{mine},", lambda a, b: a + b) == "".join(f"{d}," for d in drawn)
    assert r.scan((mine,), lambda a, b: a + b) == tuple(drawn[: r.rank + 1])


def large_arrays(r, drawn, mine):
    def array(seed, dtype):
        return ((np.arange(LONG) * 7919 + seed) % 10007).astype(dtype).reshape(7, -1).T

    for op, combine, dtype in (("sum", np.add, "f8"), ("min", np.minimum, "u4"), ("max", np.maximum, "f4")):
        want = functools.reduce(combine, (array(d, dtype) for d in drawn))
        np.testing.assert_array_equal(r.all_reduce(array(mine, dtype), op), want, strict=True)
    # Rank 0 has something else.
    for other in (array(0, "i8"), 0):
        want = sum((array(d, "f8") for d in drawn[1:]), other)
        np.testing.assert_array_equal(r.all_reduce(array(mine, "f8") if r.rank else other, "sum"), want, strict=True)
    np.testing.assert_array_equal(r.broadcast(array(mine, "f8")), array(drawn[0], "f8"))


def between_pairs(r, drawn, mine):
    assert r.all_to_all([(mine, to) for to in range(r.ranks)]) == [(d, r.rank) for d in drawn]
    long = r.all_to_all([np.full(LONG * (to == (r.rank + 1) % r.ranks), mine) for to in range(r.ranks)])
    np.testing.assert_array_equal(np.concatenate(long), np.full(LONG, drawn[r.rank - 1]))
    inbox = r.deliver({mine % r.ranks: mine} if mine % 3 else {})
    assert inbox == {sender: d for sender, d in enumerate(drawn) if d % 3 and d % r.ranks == r.rank}


def shuffle(r, drawn, mine):
    """If the keys are drawn anew, a mix of two attempts would lose some rows and repeat others."""
    n = np.arange(ROWS) + ((r.number - 1) * r.ranks + r.rank) * ROWS
    got = r.shuffle(pa.table({"k": random.choices(range(300), k=ROWS), "n": n}), by=["k"])
    keys = r.all_reduce(list(set(got["k"].to_pylist())), "sum")
    assert len(keys) == len(set(keys))
    r.write(got.select(["n"]))
