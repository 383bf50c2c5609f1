"""Outputs that are valid Parquet, and that a common reader once failed on."""

import fastparquet
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from readers import read_back


@pytest.mark.parametrize("index", [pa.int8(), pa.uint8()], ids=str)
def test_the_row_groups_of_one_file_may_have_different_categories(lockstep, table, keys, index):
    schema = pa.schema({"k": pa.int64(), "name": pa.dictionary(index, pa.string())})
    with pq.ParquetWriter(table / "a.parquet", schema) as writer:
        for group in range(8):
            writer.write_table(pa.table({"k": [0] * 100, "name": [f"{group}-{n}" for n in range(100)]}, schema))
    got = read_back(lockstep.join(table, keys))
    assert sorted(got["name"].to_pylist()) == sorted(pq.read_table(table)["name"].to_pylist())


def test_categories_of_polars_with_a_narrow_index_keep_their_type(lockstep, table, keys):
    kind = pl.Categorical(pl.Categories("few", physical=pl.UInt8))
    pl.DataFrame({"k": range(3), "name": pl.Series(["b", None, "a"], dtype=kind)}).write_parquet(table / "a.parquet")
    files = lockstep.join(table, keys)
    read_back(files)
    assert pl.read_parquet(files).schema == pl.read_parquet(table).schema


def test_a_required_member_of_a_struct_that_is_null_only_in_the_first_rows(lockstep, table):
    k = np.arange(1_200_000)
    pq.write_table(pa.table({"k": k}), table / "left.parquet")
    point = pa.StructArray.from_arrays([pa.array(3 * k[300_000:])], fields=[pa.field("x", pa.int64(), nullable=False)])
    pq.write_table(pa.table({"k": k[300_000:], "point": point}), table / "right.parquet")
    read_back(lockstep.join(table / "left.parquet", table / "right.parquet", how="left", flags=["--plan", "lookup"]))


def test_a_required_categorical_in_a_struct_that_is_always_null(lockstep, table, keys):
    kinds = pa.array(["a"]).dictionary_encode()
    record = pa.StructArray.from_arrays([kinds], fields=[pa.field("kind", kinds.type, nullable=False)])
    pq.write_table(pa.table({"k": [100], "record": record}), table / "a.parquet")
    read_back(lockstep.join(keys, table, how="left"))


@pytest.mark.parametrize("flags", [[], ["--plain-encoding"]], ids=str)
def test_fastparquet_reads_an_output(lockstep, table, keys, flags):
    dice, n = np.random.default_rng(0), 300_000
    want = pd.DataFrame({
        "k": np.arange(n) % 100, "row": np.arange(n), "wide": dice.integers(0, 1 << 40, n), "narrow": dice.integers(0, 1 << 29, n, np.int32),
        "gaps": pd.Series(dice.integers(0, 1 << 40, n), dtype="Int64").mask(np.arange(n) % 7 == 0),
        "at": pd.to_datetime(dice.integers(0, 1 << 50, n), unit="us"), "text": dice.integers(0, 1000, n).astype(str),
        "varied": np.maximum(np.arange(n), n // 2).astype(str),  # a dictionary would pay only at first
        "unique": dice.permutation(n).astype(str),  # is written plain
        "misleading": np.minimum(np.arange(n), n // 2).astype(str),  # only its first rows are unique
        "kind": pd.Categorical(dice.integers(0, 50, n).astype(str)),
    })
    want.to_parquet(table / "a.parquet")
    files = lockstep.join(table, keys, flags=[*flags, "--rounds", "3"])
    read_back(files)
    got = fastparquet.ParquetFile(files).to_pandas().sort_values("row", ignore_index=True)
    pd.testing.assert_frame_equal(got, want.astype({"kind": str}), check_dtype=False)


@pytest.mark.parametrize("flags", [[], ["--plain-encoding"]], ids=str)
def test_fastparquet_reads_the_times_and_lists_of_a_table_that_is_not_from_pandas(lockstep, table, flags):
    n = 100_000
    pd.DataFrame({"k": range(n)}).to_parquet(table / "left.parquet")
    words = [[str(i), str(-i)] for i in range(n)]
    right = pa.table({"k": range(n), "day": pa.array(np.full(n, 19_782, np.int32), pa.date32()), "at": pa.array(range(n), pa.timestamp("us", "Europe/Paris"))})
    pq.write_table(right.append_column("words", pa.array(words)), table / "right.parquet")
    files = lockstep.join(table / "left.parquet", table / "right.parquet", flags=flags)
    read_back(files)
    got = fastparquet.ParquetFile(files).to_pandas().sort_values("k", ignore_index=True)
    assert (got["day"] == "2024-02-29").all() and got["at"].equals(right["at"].to_pandas())
    assert got["words"].tolist() == words
