"""Writes the same awkward rows with one writer, for TestWhatIsTrustedOfRealWritersIsTrue.

    python write.py source                  needs a recent pyarrow, and writes rows.tmp
    python write.py WRITER OUT.parquet      needs only that writer, in the version to be tested
"""

import decimal
import glob
import shutil
import sys
import tempfile

ROWS, GROUP, PAGE = 4096, 2048, 256
SOURCE = "rows.tmp"


def source() -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    def column(first: object, usual: object, last: object, kind: pa.DataType) -> pa.Array:
        """Half of it is NULL. Each group has its extremes in its first page and in its last."""
        values = [first, usual] + [usual] * (GROUP // 2 - 4) + [usual, last]
        return pa.array([v for value in values for v in (value, None)] * (ROWS // GROUP), kind)

    nan = [float("nan"), -5.0] + [1.0] * (GROUP - 2)
    words = [f"m{i:04}" for i in range(GROUP - 2)] + ["", "zz"]
    columns = {
        "signed": column(-7, 3, 9, pa.int64()),
        "unsigned": column(1, 2**31 + 5, 2**32 - 1, pa.uint32()),
        "float": pa.array(nan * (ROWS // GROUP)),
        "decimal": column(decimal.Decimal(-7), decimal.Decimal(3), decimal.Decimal(9), pa.decimal128(30, 2)),
        "repeating": column("chr10", "chr1", "chr", pa.string()),
        "distinct": pa.array(words * (ROWS // GROUP)),
    }
    pq.write_table(pa.table(columns), SOURCE, write_statistics=False, compression="snappy")


def polars(out: str) -> None:
    import polars as pl

    pages = {} if pl.__version__.startswith("0.1") else {"data_page_size": 8 * PAGE}
    pl.read_parquet(SOURCE).write_parquet(out, statistics=True, row_group_size=GROUP, **pages)


def duckdb(out: str) -> None:
    import duckdb

    duckdb.execute(f"COPY (FROM read_parquet('{SOURCE}')) TO '{out}' (FORMAT parquet, CODEC zstd, ROW_GROUP_SIZE {GROUP})")


def pyarrow(out: str) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    rows = pq.ParquetFile(SOURCE).read()
    whole = rows["repeating"].combine_chunks().dictionary_encode()
    chunks = pa.chunked_array(whole[start : start + PAGE] for start in range(0, ROWS, PAGE))
    rows = rows.set_column(rows.column_names.index("repeating"), "repeating", chunks)
    pq.write_table(rows, out, row_group_size=GROUP, compression="zstd", use_dictionary=["repeating"], version="2.6")


def fastparquet(out: str) -> None:
    import pandas as pd

    rows = pd.read_parquet(SOURCE, engine="fastparquet").drop(columns="decimal")
    rows["signed"] = pd.Categorical(rows["signed"].astype("Int64"), categories=[3, 9, -7])
    rows["unsigned"] = rows["unsigned"].astype("Int64")
    rows.to_parquet(out, engine="fastparquet", row_group_offsets=GROUP, stats=True, compression="zstd")


def datafusion(out: str) -> None:
    import datafusion

    datafusion.SessionContext().read_parquet(SOURCE, file_extension="").write_parquet(out)


def clickhouse(out: str) -> None:
    import chdb

    chdb.query(f"INSERT INTO FUNCTION file('{out}', Parquet) SELECT * FROM file('{SOURCE}', Parquet)")


def spark(out: str) -> None:
    from pyspark.sql import SparkSession

    session = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
    with tempfile.TemporaryDirectory() as folder:
        session.read.parquet(SOURCE).write.parquet(f"{folder}/t", compression="zstd")
        shutil.move(glob.glob(f"{folder}/t/*.parquet")[0], out)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
