"""Checks that a shuffle keeps every row and puts equal keys together, however each rank holds them."""

import collections
import datetime as dt
import itertools
import random
import struct
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

N = range(-20, 20)
GROUPS = itertools.count()  # None of these tables is joined with another.
WORDS = ["", "é" * 40, *map(str, N)]
NANS = [struct.unpack("<d", bits.to_bytes(8, "little"))[0] for bits in (0x7FF8 << 48, 0xFFF8 << 48, (0x7FF8 << 48) + 1)]
TIMES = [dt.datetime(1970, 1, 1) + dt.timedelta(hours=7 * n) for n in N]
LISTS = [[], [None], *([n, None, n][: n % 3 + 1] for n in N)]
LIST_KINDS = [pa.list_, pa.large_list, pa.list_view, pa.large_list_view]
TEXT = [pa.string(), pa.large_string(), pa.string_view()]
SMALL = [pa.int8(), pa.int16(), pa.int32(), pa.int64()]

# Values, and types that can all hold them.
FAMILIES = [
    (N, SMALL),
    (range(40), [pa.uint8(), pa.uint64(), pa.int32(), pa.uint32()]),
    ([2**62 + n for n in N], [pa.int64(), pa.uint64()]),
    ([2**64 - 21 + n for n in N], [pa.uint64()]),
    (N, [pa.float32(), pa.int64(), pa.float64()]),
    ([0.0, -0.0, *NANS, float("inf"), -float("inf"), *(n / 8 for n in N)], [pa.float16(), pa.float32(), pa.float64()]),
    ([5e-324, *(10.0 ** (15 * n) for n in N)], [pa.float64()]),
    ([Decimal(n) / 4 for n in N], [pa.decimal32(5, 2), pa.decimal64(12, 3), pa.decimal128(30, 20), pa.decimal256(70, 50)]),
    ([True, False], [pa.bool_()]),
    ([None], [pa.null(), pa.int8()]),
    (WORDS, TEXT),
    ([word.encode() for word in WORDS], [pa.binary(), pa.large_binary(), pa.binary_view()]),
    ([b"%03d" % n for n in N], [pa.binary(3), pa.binary()]),
    ([uuid.UUID(int=n + 20).bytes for n in N], [pa.uuid()]),
    (TIMES, [pa.timestamp(unit) for unit in ("s", "ms", "us", "ns")]),
    ([t.date() for t in TIMES], [pa.date32(), pa.date64()]),
    ([t.time() for t in TIMES], [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")]),
    ([t - TIMES[0] for t in TIMES], [pa.duration("s"), pa.duration("us")]),
    ([(n, 1, 2) for n in N], [pa.month_day_nano_interval()]),
    (LISTS, [kind(t) for kind, t in zip(LIST_KINDS, SMALL, strict=True)]),
    ([[n / 2, -0.0 if n % 2 else 0.0] for n in N], [pa.list_(pa.float32(), 2), pa.list_(pa.float64())]),
    ([[word, None] for word in WORDS], [pa.list_(t) for t in [*TEXT, pa.dictionary(pa.int8(), pa.string())]]),
    (
        [{"a": word, "b": b} for word, b in zip(WORDS, LISTS, strict=True)],
        [pa.struct({"a": t, "b": pa.list_(pa.int8())}) for t in TEXT],
    ),
    ([[(word, 1), ("z", None)] for word in WORDS], [pa.map_(t, v) for t, v in zip(TEXT, SMALL, strict=False)]),
]


def plain(values, kind):
    return pa.array(values, kind)


def dictionary(values, kind):
    """Has its NULLs among the indices and in the dictionary, and entries twice."""
    indices = [None if v is None and i % 2 else len(values) - 1 - i for i, v in enumerate(values)]
    return pa.DictionaryArray.from_arrays(pa.array(indices, random.choice(SMALL[1:])), pa.array(values[::-1], kind))


def run_ends(values, kind):
    return pa.RunEndEncodedArray.from_arrays(pa.array(range(1, len(values) + 1), pa.int32()), pa.array(values, kind))


def union(values, mode):
    members = [pa.array([v if isinstance(v, kind) else None for v in values], t) for kind, t in ((int, "i8"), (str, "str"))]
    codes = pa.array([7 if isinstance(v, str) else 3 for v in values], pa.int8())
    if mode == "sparse":
        return pa.UnionArray.from_sparse(codes, members, type_codes=[3, 7])
    return pa.UnionArray.from_dense(codes, pa.array(range(len(values)), pa.int32()), members, type_codes=[3, 7])


def column(values, kind, layout):
    """Returns the values in chunks, some empty, that are slices of longer arrays."""
    cuts = [0, *sorted(random.choices(range(len(values) + 1), k=3)), len(values)]
    state, chunks = random.getstate(), []
    for start, end in zip(cuts, cuts[1:], strict=False):
        random.setstate(state)
        chunks.append(layout(values[:3] + values[start:end] + values[:1], kind).slice(len(values[:3]), end - start))
    return pa.chunked_array(chunks)


def canonical(value):
    if isinstance(value, dict):
        return canonical(list(value.items()))
    if isinstance(value, list | tuple):
        return tuple(map(canonical, value))
    return "NaN" if value != value else value


def rows_of(table):
    return canonical(table.to_pylist())


def check(r, table, by):
    """Returns each key's rank."""
    got = r.shuffle(table, by=by, group=str(next(GROUPS)))
    got.validate(full=True)
    sent, received, schemas = zip(*r.all_gather((rows_of(table), rows_of(got), got.schema)), strict=True)
    assert collections.Counter(sum(sent, ())) == collections.Counter(sum(received, ())), table.schema
    assert all(schema == got.schema for schema in schemas)
    owners = {}
    for rank, rows in enumerate(received):
        for row in rows:
            assert owners.setdefault(tuple(dict(row)[key] for key in by), rank) == rank, (table.schema, row)
    assert len(owners) < 40 or len(set(owners.values())) > r.ranks // 2, table.schema
    return owners


def step(r):
    for values, kinds in FAMILIES:
        owners = []
        for turn in range(len(kinds) + 2):
            # First all ranks have one type, and then they differ. In the last turn, rank 0 has no rows.
            mixed = turn >= len(kinds)
            kind = kinds[(turn + r.rank * mixed) % len(kinds)]
            layout = (plain, dictionary, run_ends)[(turn + r.rank) % 3 if mixed else 0]
            keys = random.sample([*values, None] * 2, 2 * len(values) + 2)[: 0 if turn + (r.rank == 0) > len(kinds) + 1 else None]
            table = pa.table({"id": pa.array(range(len(keys)), pa.int64()), "k": column(keys, kind, layout)})
            owners.append(check(r, table, ["k"]))
        assert all(each == owners[0] for each in owners), kinds

    for mode in ("sparse", "dense"):
        check(r, pa.table({"k": column(random.sample([*N, *WORDS, None], 70), mode, union)}), ["k"])
    pairs = random.sample([(a, b) for a in [*range(9), None] for b in ("x", "y", "", None, "z")], 50)
    first, second = map(list, zip(*pairs, strict=True))
    check(
        r,
        pa.table(
            {"a": column(first, SMALL[r.rank % 4], plain), "b": column(second, pa.string(), dictionary if r.rank else plain)}
        ),
        ["b", "a"],
    )

    # Several pieces, each with dictionaries of its own.
    keys = pa.array(range(600_000))
    chunks = [keys[i : i + 100_000].cast("str").dictionary_encode() for i in range(0, len(keys), 100_000)]
    got = r.shuffle(pa.table({"k": pa.chunked_array(chunks), "v": keys}), by="k")
    assert pa.types.is_dictionary(got["k"].type) and got["k"].cast("str").cast("i8") == got["v"]
    assert pc.unique(got.group_by("k").aggregate([("v", "count")])["v_count"]).to_pylist() == [r.ranks]
    assert r.all_reduce(got.num_rows, "sum") == r.ranks * len(keys)
