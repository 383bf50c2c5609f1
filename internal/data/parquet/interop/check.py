"""Checks packages parquet and columnar against pyarrow, DuckDB and Polars, and with --spark against Spark.

They write files of every type, codec, encoding and page version. The package copies
each, and they must read from the copy what they read from the original. The
copy's statistics must be true as well. Run it with `make interop`.
"""

import datetime
import decimal
import itertools
import pathlib
import random
import subprocess
import sys
import tempfile

import duckdb
import fastparquet
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

SEED = random.randrange(1 << 32)
rng = random.Random(SEED)


def text():
    return "".join(rng.choices("abcé✓xyz", k=rng.choice([0, 1, 3, 7, 8, 20, 40, 300])))


def maybe(make):
    return None if rng.random() < 0.2 else make()


def some(make):
    return [maybe(make) for _ in range(rng.choice([0, 1, 2, 9]))]


def signed(bits):
    return lambda: rng.getrandbits(bits) - (1 << bits - 1)


def exact(digits, scale):
    return lambda: decimal.Decimal(f"{rng.randrange(1 - 10**digits, 10**digits)}e-{scale}")


def rising(first, step):
    """Close values, which the package delta-codes."""
    return itertools.count(first, step).__next__


def runs(make):
    """Runs of one value and then single values, for which it begins with a dictionary and goes on without."""
    lengths = itertools.chain([3000], (rng.randrange(2, 12) for _ in range(200)), itertools.repeat(1))
    return (value for n in lengths for value in [make()] * n).__next__


COLUMNS = {
    "bool": (pa.bool_(), lambda: rng.random() < 0.5),
    "i8": (pa.int8(), signed(8)),
    "i32": (pa.int32(), signed(32)),
    "i64": (pa.int64(), signed(64)),
    "u32": (pa.uint32(), lambda: rng.getrandbits(32)),
    "u64": (pa.uint64(), lambda: rng.getrandbits(64)),
    "f32": (pa.float32(), lambda: rng.uniform(-1, 1)),
    "f64": (pa.float64(), lambda: rng.choice([0.0, -0.0, float("inf"), rng.random()])),
    "text": (pa.string(), text),
    "few": (pa.string(), lambda: rng.choice(["", "a", "a longer one"])),
    "bytes": (pa.binary(), lambda: rng.randbytes(rng.randrange(12))),
    "fixed": (pa.binary(5), lambda: rng.randbytes(5)),
    "d9": (pa.decimal128(9, 2), exact(9, 2)),
    "d38": (pa.decimal128(38, 7), exact(38, 7)),
    "date": (pa.date32(), lambda: rng.randrange(-9999, 99999)),
    "time": (pa.time64("us"), lambda: rng.randrange(86400 * 10**6)),
    "stamp": (pa.timestamp("ms", datetime.timezone.utc), signed(42)),
    "local": (pa.timestamp("us"), signed(52)),
    "rising": (pa.uint32(), rising((1 << 31) - 9000, 3)),
    "falling": (pa.timestamp("us"), rising(10**15, -777)),
    "runs": (pa.int64(), runs(signed(40))),
    "names": (pa.string(), runs(lambda: rng.randbytes(6).hex())),
    "none": (pa.int32(), lambda: None),
    "list": (pa.list_(pa.list_(pa.string())), lambda: some(lambda: some(text))),
    "map": (pa.map_(pa.int32(), pa.bool_()), lambda: list(enumerate(some(lambda: rng.random() < 0.5)))),
    "struct": (
        pa.struct([("a", pa.int64()), ("b", pa.list_(pa.float64()))]),
        lambda: {"a": maybe(signed(9)), "b": maybe(lambda: some(rng.random))},
    ),
}


def write_with_pyarrow(to):
    table = pa.table({name: pa.array([maybe(make) for _ in range(9000)], t) for name, (t, make) in COLUMNS.items()})
    delta = dict.fromkeys(["i8", "i32", "i64", "u64", "date"], "DELTA_BINARY_PACKED")
    delta |= dict.fromkeys(["text", "fixed", "d38"], "DELTA_BYTE_ARRAY")
    delta |= {"bytes": "DELTA_LENGTH_BYTE_ARRAY", "few": "DELTA_LENGTH_BYTE_ARRAY", "bool": "RLE"}
    delta |= dict.fromkeys(["f32", "f64", "u32", "d9"], "BYTE_STREAM_SPLIT")
    styles = {
        "default": {},
        "plain": dict(use_dictionary=False, use_deprecated_int96_timestamps=True, store_decimal_as_integer=True),
        "delta": dict(use_dictionary=False, column_encoding=delta, data_page_size=3000, row_group_size=4000),
        "indexed": dict(write_page_index=True, write_page_checksum=True, data_page_size=500, write_batch_size=50, dictionary_pagesize_limit=900),
    }
    for style, options in styles.items():
        for codec in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]:
            for version in ["1.0", "2.0"]:
                path = to / f"arrow-{style}-{codec}-{version}.parquet"
                pq.write_table(table, path, compression=codec, data_page_version=version, store_schema=False, **options)
    cells = [rng.randbytes(rng.choice([0, 9, 3 << 20])) for _ in range(20)]
    others = {
        "empty": table.slice(0, 0),
        "cells": pa.table({"cell": cells * 2, "cells": [[c, None, c] for c in cells] * 2}),
        "nulls": pa.table({"n": pa.nulls(900_000, pa.int64()), "s": [None] * 800_000 + ["late"] * 100_000}),
        "repeats": pa.table({"s": [f"a long value that is in five rows {n // 5}" for n in range(900_000)]}),
        "long": pa.table({"n": pa.array(range(1_000_000)), "s": pa.array(range(1_000_000)).cast(pa.string())}),
    }
    for name, other in others.items():
        pq.write_table(other, to / f"arrow-{name}.parquet", store_schema=False)
    return table


def write_with_duckdb(to, table):
    db = duckdb.connect()
    db.register("small", table)
    rows = """create table wider as select *, uuid() as uuid, to_days(i8::int + 200) as interval, (i64 % 9)::hugeint as huge, 'null'::json as json,
              'b'::enum('a', 'b') as enum, d9::decimal(18, 4) as d18, local::timestamp_ns as nanos from small"""
    db.sql(rows)
    for codec in ["uncompressed", "snappy", "gzip", "brotli", "lz4_raw", "zstd"]:
        for version in ["v1", "v2"]:
            db.sql(f"copy wider to '{to}/duck-{codec}-{version}.parquet' (compression {codec}, parquet_version {version})")


def check_statistics(path):
    file = pq.ParquetFile(path)
    for g in range(file.num_row_groups):
        rows, group = file.read_row_group(g), file.metadata.row_group(g)
        for chunk in map(group.column, range(group.num_columns)):
            if chunk.path_in_schema not in COLUMNS or chunk.physical_type == "INT96":
                continue
            values, stats = rows[chunk.path_in_schema], chunk.statistics
            assert stats.null_count == values.null_count, (path, chunk)
            if values.null_count < len(values):
                found = pc.min_max(values).as_py()
                least, greatest = stats.min, stats.max
                assert (least, greatest) == (found["min"], found["max"]), (path, chunk, found)


def check_copy(original, copy):
    # Neither reads all of the other's newer encodings, and then it gets the same rows in older ones.
    for_arrow = original.with_name(original.name.replace("-v2", "-v1"))
    for_duckdb = original.with_name(original.name.replace("delta", "default"))
    assert pq.read_table(copy, page_checksum_verification=True).equals(pq.read_table(for_arrow)), copy
    assert pq.ParquetFile(copy).schema.equals(pq.ParquetFile(original).schema), copy
    check_statistics(copy)
    if "names" in pq.read_schema(copy).names:
        names = pq.read_table(copy, columns=["names"], read_dictionary=["names"])["names"].cast(pa.string())
        assert names.equals(pq.read_table(for_arrow)["names"]), copy
    if original.name.startswith("arrow"):  # Polars does not read DuckDB's intervals
        assert pl.read_parquet(copy).equals(pl.read_parquet(for_duckdb)), copy
    a, b = (duckdb.sql(f"from '{p}'") for p in (for_duckdb, copy))
    assert a.types == b.types and a.to_arrow_table().equals(b.to_arrow_table()), copy


def check_spark(spark, original, copy):
    a, b = (spark.read.parquet(str(p)) for p in (original, copy))
    assert a.schema == b.schema and a.collect() == b.collect(), copy
    # This filter uses the statistics.
    assert a.where("i64 > 0 and few = 'a'").count() == b.where("i64 > 0 and few = 'a'").count() > 0, copy


def check_prefix(spark, copy: pathlib.Path) -> None:
    """A copy has earlier footers in it, and its prefix ends in one of those."""
    prefix, whole = str(copy) + ".prefix", pq.read_table(copy)
    rows = len(whole) * 4 // 7
    assert pq.read_table(prefix).equals(whole[:rows]), prefix
    assert duckdb.read_parquet(prefix).to_arrow_table().equals(duckdb.read_parquet(str(copy)).to_arrow_table()[:rows]), prefix
    if copy.name.startswith("arrow"):
        assert pl.read_parquet(prefix).equals(pl.read_parquet(copy)[:rows]), prefix
    if copy.name == "arrow-long.parquet":
        for path, want in (prefix, whole[:rows]), (str(copy), whole):
            assert fastparquet.ParquetFile(path).to_pandas().to_dict("list") == want.to_pydict(), path
            if spark:  # Its splits begin and end among the footers.
                spark.conf.set("spark.sql.files.maxPartitionBytes", 100_000)
                assert spark.read.parquet(path).toArrow().sort_by("n").equals(want), path
                spark.conf.unset("spark.sql.files.maxPartitionBytes")


def start_spark(to, table):
    from pyspark.sql import SparkSession

    spark = SparkSession.builder.master("local[2]").config("spark.ui.enabled", False).config("spark.driver.host", "127.0.0.1").getOrCreate()
    pq.write_table(table.drop_columns(["time"]), to / "spark-seed.parquet", store_schema=False)  # Spark has no time of day
    rows = spark.read.parquet(str(to / "spark-seed.parquet")).coalesce(1)
    for codec in ["snappy", "lz4", "zstd"]:
        for version in ["v1", "v2"]:
            parts = to.parent / f"{codec}-{version}"
            rows.write.option("compression", codec).option("parquet.writer.version", version).option("parquet.page.size", 9000).parquet(str(parts))
            next(parts.glob("*.parquet")).rename(to / f"spark-{codec}-{version}.parquet")
    return spark


def main():
    print("seed", SEED)
    with tempfile.TemporaryDirectory() as root:
        originals = pathlib.Path(root, "in")
        originals.mkdir()
        table = write_with_pyarrow(originals)
        write_with_duckdb(originals, table)
        # Adds a reader. Off, since it needs Java; `make interop` turns it on.
        spark = start_spark(originals, table) if "--spark" in sys.argv else None
        for codec in ["snappy", "zstd", "none"]:
            copies = pathlib.Path(root, codec)
            copies.mkdir()
            errors = subprocess.check_output(["go", "run", ".", originals, copies, codec], cwd=pathlib.Path(__file__).parent, text=True)
            assert not errors, errors
            for original in sorted(originals.iterdir()):
                if original.name.startswith("spark"):
                    check_spark(spark, original, copies / original.name)
                else:
                    check_copy(original, copies / original.name)
                check_prefix(spark, copies / original.name)
            print(len(list(originals.iterdir())), "files copied exactly with codec", codec)


main()
