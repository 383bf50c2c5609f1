"""Reads an output with DuckDB, pyarrow, pandas and Polars, which must all find the same rows.

The Go tests on random schemas run it as `python readers.py DIRECTORY`.
"""

import os
import pathlib
import re
import sys

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

# Polars fails on an INTERVAL, whoever wrote it. With this setting it can read the file's other columns.
os.environ["POLARS_IMPORT_INTERVAL_AS_STRUCT"] = "1"
pl.Config.reload_env_vars()


def bare(values):
    """Returns an array without what readers are free to choose: chunks, extensions, dictionaries, and maps for lists of pairs."""
    if isinstance(values, pa.ChunkedArray):
        values = values.combine_chunks()
    if isinstance(values, pa.ExtensionArray):
        return bare(values.storage)
    if pa.types.is_dictionary(values.type):
        return values.cast(pa.dictionary(pa.int64(), values.type.value_type)).dictionary_decode()
    if pa.types.is_map(values.type):
        return values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
    return values


def split(values):
    """Returns the shape of a struct's or a list's rows, and the arrays within it."""
    if pa.types.is_struct(values.type):
        return values.is_valid(), values.flatten()
    lengths = values.value_lengths().cast(pa.int64())
    # flatten() cannot make an empty array of an extension type, such as DuckDB's booleans.
    return lengths, [values.flatten() if lengths.sum().as_py() else values.values[:0]]


def leaves(values):
    values = bare(values)
    return [leaf for part in split(values)[1] for leaf in leaves(part)] if pa.types.is_nested(values.type) else [values]


def equal(got, want):
    """Reports whether two arrays have the same values, bit for bit."""
    got, want = bare(got), bare(want)
    if pa.types.is_interval(want.type):  # pyarrow does not know the type, and gives its bytes
        return got.is_valid().equals(want.is_valid())
    if pa.types.is_nested(want.type):
        (got_shape, got_parts), (want_shape, want_parts) = split(got), split(want)
        return got_shape.equals(want_shape) and all(equal(*pair) for pair in zip(got_parts, want_parts, strict=True))
    got = got.cast(want.type)
    if pa.types.is_floating(want.type):
        got, want = (values.view(f"int{want.type.bit_width}") for values in (got, want))
    return got.equals(want)


def require_equal(got, want, reader):
    assert sorted(got.column_names) == sorted(want.column_names) and len(got) == len(want), reader
    for name in want.column_names:
        assert equal(got[name], want[name]), f"{reader} reads other values in {name}, of {want[name].type}"


def read_back(files):
    """Returns the rows of some files."""
    db = duckdb.connect(config={"arrow_lossless_conversion": True, "threads": 4})
    want = db.read_parquet(files, hive_partitioning=False).to_arrow_table()
    require_equal(pq.read_table(files, partitioning=None), want, "pyarrow")
    if known := [f.name for f in want.schema if "interval" not in str(f.type)]:
        require_equal(pl.read_parquet(files, columns=known).to_arrow(), want.select(known), "Polars")
    # pandas' default types round integers that have NULLs, and hold no list of fixed-size bytes. So values are compared in Arrow's.
    if held := [f.name for f in pq.read_schema(files[0]) if not re.search("<.*(fixed_size_binary|uuid)", str(f.type))]:
        assert len(pd.read_parquet(files, columns=held, partitioning=None)) == len(want)
    frame = pd.read_parquet(files, partitioning=None, dtype_backend="pyarrow")
    require_equal(pa.Table.from_pandas(frame), want, "pandas")
    return want


if __name__ == "__main__":
    read_back(sorted(map(str, pathlib.Path(sys.argv[1]).glob("*.parquet"))))
