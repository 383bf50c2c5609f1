"""Random tables that are large enough to fill row groups, dictionaries and a worker's memory.

Each output is read by DuckDB, pyarrow, pandas and Polars, and its statistics are compared with its values.
LARGE_SEEDS=FIRST:END chooses other seeds. One can take 5 GB of memory.
"""

import functools
import os

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from readers import leaves, read_back, require_equal

SEEDS = range(*map(int, os.environ.get("LARGE_SEEDS", "0:6").split(":")))


def pick(dice, *choices):
    return choices[dice.integers(len(choices))]


def codes(dice, n):
    """Returns n numbers whose variety changes on the way, so that an encoding stops paying in mid-chunk."""
    parts = []
    for rows in np.diff([0, *sorted(dice.integers(0, n + 1, dice.integers(3))), n]):
        draws = dice.integers(0, pick(dice, 1, 3, 300, 20_000, 300_000, 1 << 40), rows)
        parts.append(pick(dice, draws, draws, np.sort(draws), np.repeat(draws, pick(dice, 2, 3, 9))[:rows], np.arange(rows)))
    return np.concatenate(parts).astype(np.int64)


def nulls(dice, n):
    at = np.arange(n)
    return pick(dice, at < 0, at < 0, at < 0, dice.random(n) < 0.1, dice.random(n) < 0.999, at < n * 0.7, at > n * 0.3, at // 5000 % 2 == 0, at >= 0)


def scrambled(c):
    return c * np.int64(-7046029254386353131)


def extremes(c, dtype):
    """Steps across both ends of a type's range, so that differences overflow."""
    return (c + np.int64(np.iinfo(dtype).max - 100)).astype(dtype)


def floats(c, dtype, special):
    return np.where(c % 7 == 0, np.array(special)[c // 7 % len(special)], c % 100_003 / 8).astype(dtype)


def text(c, prefix=""):
    return pc.binary_join_element_wise(prefix, pa.array(c).cast(pa.string()), "")


def fixed(c, width):
    words = np.stack([scrambled(c), c], axis=1).view(np.uint8)[:, :width]
    return pa.Array.from_buffers(pa.binary(width), len(c), [None, pa.py_buffer(np.ascontiguousarray(words))])


def decimals(c, precision):
    words = scrambled(c) % 10 ** min(precision, 18) - 10 ** min(precision, 18) // 2
    return pa.Array.from_buffers(pa.decimal128(precision, 2), len(c), [None, pa.py_buffer(np.stack([words, words >> 63], axis=1))])


FLAT = [
    pa.array,
    lambda c: pa.array(scrambled(c)),
    lambda c: pa.array(scrambled(c).astype(np.int32)),
    lambda c: pa.array(scrambled(c).astype(np.uint64)),
    lambda c: pa.array(scrambled(c).astype(np.int8)),
    lambda c: pa.array(c.astype(np.uint16)),
    lambda c: pa.array(extremes(c, np.int64)),
    lambda c: pa.array(extremes(c, np.int64).astype(np.uint64)),
    lambda c: pa.array(extremes(c, np.int32)),
    lambda c: pa.array(extremes(c, np.int32).astype(np.uint32)),
    lambda c: pa.array(np.where(c % 2 == 0, c, c ^ np.int64(-1 << 63))),
    lambda c: pa.array(np.where(c % 501 == 500, scrambled(c), c)),
    lambda c: pa.array(c % 3 == 0),
    lambda c: pa.array(floats(c, np.float64, [0.0, -0.0, np.inf, -np.inf, np.nan])),
    lambda c: pa.array(floats(c, np.float32, [-0.0, 0.0, -1.5])),
    text,
    lambda c: text(scrambled(c), "é" * 14),
    lambda c: pc.binary_repeat(text(c % 1000), pa.array(np.where(c % 5003 == 17, 600, c % 4))),
    lambda c: text(c % 20_000).dictionary_encode(),  # pyarrow writes all categories into every row group
    lambda c: pa.array(c % 20_000).dictionary_encode(),
    lambda c: fixed(c, 7).cast(pa.binary()),
    lambda c: fixed(c, 1),
    lambda c: fixed(c, 4),
    lambda c: fixed(c, 8),
    lambda c: fixed(c, 13),
    lambda c: decimals(c, 9),
    lambda c: decimals(c, 18),
    lambda c: decimals(c, 30),
    lambda c: pa.array((c % 50_000 - 20_000).astype(np.int32)).cast(pa.date32()),
    lambda c: pa.array(c * 1000 - 5).cast(pa.timestamp("us")),
]


def member(name, values):
    return pa.field(name, values.type, nullable=values.null_count > 0)


def column(dice, n, depth=0):
    mask = pa.array(nulls(dice, n))
    shape = dice.integers(10 if depth < 2 else 8)
    if shape == 8:
        offsets = np.concatenate([[0], np.cumsum(dice.integers(0, 4, n) * ~np.asarray(mask))])
        elements = column(dice, offsets[-1], depth + 1)
        return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), elements, pa.list_(member("element", elements)), mask=mask)
    if shape == 9:
        members = [column(dice, n, depth + 1) for _ in "ab"]
        return pa.StructArray.from_arrays(members, fields=list(map(member, "ab", members)), mask=mask)
    values = pick(dice, *FLAT)(codes(dice, n))
    return values.take(pa.array(np.arange(n), mask=np.asarray(mask)))


def keys(kind, c, side):
    """Returns key columns that are equal just where c is, in types that differ between the sides."""
    number = lambda v: pa.array(v).cast((pa.int64(), pa.int32())[side])
    return {
        "word": lambda: {"k": number(c - 1000)},
        "text": lambda: {"k": text(c * 37)},
        "long": lambda: {"k": text(c, "x" * 130)},
        "decimal": lambda: {"k": pa.array(c).cast(pa.int32()).cast((pa.decimal128(12, 1), pa.decimal128(25, 3))[side])},
        "time": lambda: {"k": pa.array((c - 9) * 1000**side).cast(pa.timestamp(("ms", "us")[side]))},
        "cents": lambda: {"k": pa.array(c // 2 - 9).cast(pa.decimal128(20, 0)).cast(pa.decimal128(17, 2 * side)), "k2": pa.array(c % 2 == 0)},
        "mixed": lambda: {"k": pa.array(c % 200).cast((pa.uint8(), pa.int16())[side]), "k2": text(c // 200 % 12 * 1234567), "k3": number(-(c // 2400))},
        "partition": lambda: {"k": number(c // 3), "part": pa.array(c % 3)},
        "partition alone": lambda: {"part": pa.array(c % 3)},
    }[kind]()


def vary(dice, piece):
    """Returns a file's rows without some column, or with a narrower key, required columns or another order."""
    names = piece.column_names
    spare = [name for name in names if name != "part" and not name.endswith("_row")]
    change = dice.integers(6)
    if change == 0 and spare and len(names) > 2:
        return piece.drop_columns(pick(dice, *spare))
    if change == 1 and "k" in names and piece["k"].type == pa.int64():
        return piece.set_column(names.index("k"), "k", piece["k"].cast(pa.int32()))
    if change == 2:
        return piece.cast(pa.schema(f.with_nullable(piece[f.name].null_count > 0 or pa.types.is_nested(f.type)) for f in piece.schema))
    return piece.select(names[::-1]) if change == 3 else piece


def write(dice, table, directory):
    """Writes a few files with different options. Returns the table as they have it: their schemas differ."""
    written, store_schema = [], pick(dice, True, False)
    parts = [(table, directory)]
    if "part" in table.column_names:
        parts = [(table.filter(pc.equal(table["part"], v)), directory / f"part={v}") for v in range(3)]
    for part, place in parts:
        place.mkdir(parents=True)
        cuts = [0, *sorted(dice.integers(0, len(part) + 1, dice.integers(4))), len(part)]
        for i, (start, end) in enumerate(zip(cuts, cuts[1:])):
            piece = part.slice(start, end - start)
            piece = vary(dice, piece) if i > 0 else piece
            written.append(piece)
            pq.write_table(
                piece.drop_columns(["part"] if place != directory else []), place / f"{i}.parquet",
                row_group_size=pick(dice, 3000, 50_000, 1 << 20), use_dictionary=pick(dice, True, True, False),
                dictionary_pagesize_limit=pick(dice, 2000, 1 << 20, 1 << 26), data_page_size=pick(dice, 4000, 1 << 20),
                data_page_version=pick(dice, "1.0", "2.0"), write_page_index=pick(dice, True, False),
                compression=pick(dice, "none", "snappy", "zstd"), store_schema=store_schema)
    return pa.concat_tables(written, promote_options="permissive")


def tables(dice, directory):
    large, small = pick(dice, 70_000, 400_000, 1_300_000, 3_000_000), pick(dice, 50, 20_000, 350_000, 900_000)
    kind, repeats = pick(dice, "word", "word", "text", "long", "decimal", "time", "cents", "mixed", "partition", "partition alone"), pick(dice, 1, 1, 2)
    small = 4 if kind == "partition alone" else small
    spread = max(small // repeats, 1)
    probe = pick(dice, dice.integers(0, spread * 5 // 4, large), dice.zipf(1.2, large) % spread, np.sort(dice.integers(0, spread, large)))
    build = dice.permutation(small) % spread
    build[: pick(dice, 0, 0, min(small // 50, 2_000_000 // max(np.sum(probe == 7), 1)))] = 7
    result = []
    for side, c in enumerate(pick(dice, (probe, build), (build, probe))):
        name, columns = "lr"[side], keys(kind, c, side)
        on = sorted(columns, reverse=True)
        for key in sorted(set(on) - {"part"}):
            columns[key] = columns[key].take(pa.array(np.arange(len(c)), mask=dice.random(len(c)) < pick(dice, 0, 0.05)))
        if side == 0 or on == ["part"] or dice.random() < 0.85:
            columns[name + "_row"] = pa.array(np.arange(len(c)))
            columns |= {f"{name}{i}": column(dice, len(c)) for i in range(dice.integers(1, 8))}
        result.append(write(dice, pa.table(columns), directory / name))
    return *result, on


def require_true_statistics(file):
    for g in range(file.num_row_groups):
        values = [leaf for c in file.read_row_group(g).columns for leaf in leaves(c)]
        for i, leaf in enumerate(values):
            chunk = file.metadata.row_group(g).column(i)
            stats = chunk.statistics
            if stats is None:
                continue
            assert not stats.has_null_count or chunk.num_values - stats.null_count == len(leaf) - leaf.null_count, chunk
            if stats.has_min_max:
                assert not pa.types.is_floating(leaf.type) or not pc.any(pc.is_nan(leaf)).as_py(), chunk
                assert {"min": stats.min, "max": stats.max} == pc.min_max(leaf).as_py(), chunk


@pytest.mark.parametrize("seed", SEEDS)
def test_large_random_tables(seed, lockstep, tmp_path):
    dice = np.random.default_rng(seed)
    left, right, on = tables(dice, tmp_path)
    l, r = (t.select(on).append_column("at", pa.array(np.arange(len(t)))) for t in (left, right))
    how = pick(dice, "inner", "left")
    pairs = duckdb.sql(f'select l."at" a, r."at" b from l {how} join r using ({",".join(on)})').to_arrow_table()
    want = left.take(pairs["a"])
    for name in right.drop_columns(on).column_names:
        want = want.append_column(name, right[name].take(pairs["b"]))
    order = [(name, "ascending") for name in ("l_row", "r_row") if name in want.column_names]
    want = want.sort_by(order)

    for plan in ("lookup", "shuffle"):
        out = tmp_path / plan
        flags = ["--how", how, "--plan", plan, "--workers", pick(dice, "1", "1", "2", "3", "5"), "--compress", pick(dice, "on", "off"),
                 "--codec", pick(dice, "snappy", "zstd", "none"), "--rounds", pick(dice, "0", "0", "3"), "--memory", pick(dice, "8GiB", "512MiB", "256MiB")]
        flags += pick(dice, [], [], [], ["--plain-encoding"])
        print(flags)
        join = functools.partial(lockstep.run, "join", tmp_path / "l", tmp_path / "r", ",".join(on), out, "--no-namespaces", *flags)
        joined = join()
        if "more memory" in joined.stderr:
            joined = join("--memory", "8GiB", "--overwrite")
        assert joined.returncode == 0, joined.stderr
        files = sorted(map(str, out.glob("*.parquet")))
        require_equal(read_back(files).sort_by(order), want, "DuckDB")
        verified = lockstep.run("verify", tmp_path / "l", tmp_path / "r", ",".join(on), out, "--how", how)
        assert verified.returncode == 0, verified.stderr
        for f in files:
            require_true_statistics(pq.ParquetFile(f))
