"""Checks that a shuffle changes no value, label or order, though each rank has inferred its table's types by itself."""

from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa


def step(r):
    for check in (matrices, labels, nullable_integers, decimals, ordered_categories, struct_keys, half_floats):
        check(r)


def at_one_rank(r, frame):
    """Returns all ranks' rows, as they came out of a shuffle."""
    mine = r.shuffle(frame.assign(k=1), by="k").to_pandas()
    return max(r.all_gather(mine), key=len)


def matrices(r):
    k = np.arange(200_000)  # several pieces
    table = pa.table(pl.DataFrame({"k": k, "m": k.repeat(4).reshape(-1, 2, 2)}))
    for sent in (table, table[1000:1100]):
        got = pl.DataFrame(r.shuffle(sent, by="k"))
        assert (got["m"].to_numpy().reshape(-1, 4) == got["k"].to_numpy()[:, None]).all()


def labels(r):
    for name in ("id", None):
        for index in (pd.RangeIndex(3 * r.rank, 3 * r.rank + 3), pd.Index([9, 0, 5]) if r.rank == 2 else pd.RangeIndex(3)):
            got = at_one_rank(r, pd.DataFrame({"copy": index}, index=index.rename(name)))
            assert got.index.name == name and list(got.index) == list(got["copy"]) and len(got) == 3 * r.ranks
    levels = pd.MultiIndex.from_arrays([range(3), ["a", "b", "c"]], names=["n", None])
    got = at_one_rank(r, pd.DataFrame(index=levels))
    assert got.index.names == levels.names and list(got.index) == list(levels) * r.ranks
    assert r.shuffle(pd.DataFrame({"k": range(r.rank)}), by="k").column_names == ["k"]


def nullable_integers(r):
    got = at_one_rank(r, pd.DataFrame({"n": pd.array([2**60 + 1, None], "Int64") if r.rank else [2**60 + 1]}))
    assert set(got["n"].dropna()) == {2**60 + 1}


def decimals(r):
    for nothing in ([], [np.nan]):
        got = at_one_rank(r, pd.DataFrame({"id": [Decimal(10**19 + r.rank)] if r.rank else nothing}))
        assert sorted(got["id"].dropna()) == [10**19 + rank for rank in range(1, r.ranks)]
    assert set(at_one_rank(r, pd.DataFrame({"x": [0.5 if r.rank else Decimal("0.25")]}))["x"]) == {0.25, 0.5}


def ordered_categories(r):
    def order(categories):
        got = at_one_rank(r, pd.DataFrame({"c": pd.Categorical(categories, categories, ordered=True)}))["c"]
        assert got.cat.ordered and sorted(got) == sorted(r.all_reduce(categories, "sum"))
        return list(got.cat.categories)

    assert order(list(range(r.rank, 200, r.ranks))) == list(range(200))
    assert order(["low", "mid", "high"] if r.rank == 2 else ["low", "high"]) == ["low", "mid", "high"]
    assert order(["low", "mid"] if r.rank else ["mid", "high"]) == ["low", "mid", "high"]


def struct_keys(r):
    owners = []
    for turn in range(3):
        kind = (turn + r.rank) % 3 if turn == 2 else turn
        keys = [({"a": n % 4, "b": n}, {"b": n, "a": n % 4}, {"b": n, "c": None, "a": n % 4})[kind] for n in range(100)]
        got = r.shuffle({"k": keys}, by="k")["k"].to_pylist()
        owners.append({key["b"] for key in got})
        assert len(got) == r.ranks * len(owners[-1])
    assert owners[0] == owners[1] == owners[2]


def half_floats(r):
    values = pa.array([r.rank / 4, 100], pa.float16())
    got = r.shuffle({"k": [1, 1], "v": pa.DictionaryArray.from_arrays([0, 1], values)}, by="k")["v"].to_pylist()
    assert got in ([], [v for rank in range(r.ranks) for v in (rank / 4, 100)])
