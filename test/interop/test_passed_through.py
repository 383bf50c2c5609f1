"""Other writers' tables pass through a join whole. Every reader must read the output alike."""

import collections
import decimal
import os

import duckdb
import fastparquet
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from readers import read_back, require_equal

SEEDS = range(int(os.environ.get("SEEDS", "2")))
GROUP, ROWS, KEYS = 40_960, 4 * 40_960 + 5, 1000
V1, BARE = {"data_page_version": "1.0"}, {"write_statistics": False, "store_schema": False}

WRITERS = {
    "pyarrow": lambda t, path: pq.write_table(t, path, GROUP, **V1),
    "pyarrow-plain": lambda t, path: pq.write_table(t, path, GROUP, use_dictionary=False, write_page_checksum=True, write_page_index=True, **V1),
    "pyarrow-1.0": lambda t, path: pq.write_table(t, path, GROUP, version="1.0", data_page_size=3000, dictionary_pagesize_limit=50_000, **V1, **BARE),
    "pyarrow-v2": lambda t, path: pq.write_table(t, path, GROUP, data_page_version="2.0"),
    "duckdb": lambda t, path: duckdb.sql(f"COPY t TO '{path}' (ROW_GROUP_SIZE {GROUP})"),
    "duckdb-v2": lambda t, path: duckdb.sql(f"COPY t TO '{path}' (ROW_GROUP_SIZE {GROUP}, PARQUET_VERSION v2)"),
    "polars": lambda t, path: pl.from_arrow(t).write_parquet(path, compression="snappy", row_group_size=GROUP),
    "polars-zstd": lambda t, path: pl.from_arrow(t).write_parquet(path, row_group_size=GROUP),
}


def random_table(seed):
    """Returns rows whose columns differ in type, in how often values repeat, and in where they are NULL."""
    dice, row = np.random.default_rng(seed), np.arange(ROWS)
    kinds = {
        "long": lambda x: pa.array(x), "short": lambda x: pa.array(x.astype(np.int16)), "unsigned": lambda x: pa.array(x.view(np.uint64)),
        "double": lambda x: pa.array(np.where(x % 97 == 0, np.nan, x / 7)), "float": lambda x: pa.array((x % 1001 * -1.0).astype(np.float32)),
        "flag": lambda x: pa.array(x % 2 == 0), "day": lambda x: pa.array((x % 40_000).astype(np.int32), pa.date32()),
        "at": lambda x: pa.array(x % (1 << 50), pa.timestamp("us")), "text": lambda x: pa.array([f"é{v:x}" * (v % 3) for v in x.tolist()]),
        "name": lambda x: pa.array([f"name of {v}" for v in x.tolist()]), "bytes": lambda x: pa.array([v.tobytes() for v in x]),
        "price": lambda x: pa.array([decimal.Decimal(v).scaleb(-2) for v in x.tolist()], pa.decimal128(22, 2)),
    }
    nulls = [row < 0, dice.random(ROWS) < 0.1, dice.random(ROWS) < 0.999, row // GROUP == 1, row % GROUP < GROUP * 3 // 4]
    columns = {"k": pa.array(dice.integers(0, KEYS, ROWS)), "row": pa.array(row), "note": pa.array([f"note {v}" for v in dice.integers(0, 1 << 60, ROWS)])}
    for name, kind in kinds.items():
        for distinct in dice.choice([1, 2, 300, 20_000, ROWS], 2, replace=False):
            values = kind(dice.integers(-1 << 63, (1 << 63) - 1, distinct))
            columns[f"{name}{distinct}"] = values.take(pa.array(dice.permutation(ROWS) % distinct, mask=nulls[dice.integers(len(nulls))]))
    columns["kind"] = pa.DictionaryArray.from_arrays(dice.integers(1, 9, ROWS).astype(np.int32), [f"kind {n}" for n in range(10)])
    columns["list"] = pa.ListArray.from_arrays(np.arange(ROWS + 1, dtype=np.int32), pa.array(row))
    return pa.table(columns)


def chunks(files):
    """Yields the description of each chunk."""
    for footer in map(pq.read_metadata, files):
        for group in map(footer.row_group, range(footer.num_row_groups)):
            yield from map(group.column, range(group.num_columns))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("writer", WRITERS)
def test_row_groups_that_pass_through_whole_are_read_alike_by_all(lockstep, table, writer, seed):
    left, right = table / "left.parquet", table / "right.parquet"
    WRITERS[writer](random_table(seed), left)
    how, keys = [("left", range(0, KEYS, 2)), ("inner", range(KEYS)), ("semi", [*range(KEYS), 7]), ("anti", [-1])][seed % 4]
    pq.write_table(pa.table({"k": keys, "partner": [str(k) for k in keys]}), right)
    is_plain = seed % 3 == 1
    flags = ["--plan", "lookup", "--codec", "zstd" if "zstd" in writer else "snappy", *["--plain-encoding"] * is_plain]
    files = lockstep.join(left, right, how=how, flags=flags)  # verify has compared the statistics with the values

    got = read_back(files)
    db = duckdb.connect(config={"arrow_lossless_conversion": True})
    require_equal(got, db.sql(f"FROM '{left}' {how} JOIN '{right}' USING (k) ORDER BY row").to_arrow_table(), "the join")
    flat = [name for name in got.column_names if name != "list" and not name.startswith("price")]  # which it makes floats of
    want = pq.read_table(files, columns=flat).to_pandas().astype({"kind": object})
    fast = fastparquet.ParquetFile(files).to_pandas(flat)
    for name in flat:
        assert fast[name].isna().equals(want[name].isna()), name
        kind = "M8[s]" if name.startswith("day") else want[name].dtype
        assert fast[name].dropna().astype(kind).equals(want[name].dropna().astype(kind)), name

    indexed = collections.defaultdict(set)
    for c in chunks(files):
        indexed[c.path_in_schema].add(c.has_dictionary_page)
    assert not is_plain or not any(True in kinds for kinds in indexed.values())
    assert len(indexed["note"]) == 1
