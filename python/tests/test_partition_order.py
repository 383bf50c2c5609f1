"""A sort brings each partition's rows together, so that it has few files, and keeps them in order."""

import os
from datetime import datetime, timedelta
from decimal import Decimal
from itertools import groupby

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Iceberg

import lockstep

ROWS, WORKERS = 200_000, 3
MOMENTS = [datetime(1969, 9, 1) + timedelta(days=3 * i) for i in range(96)]


def rows(values, kind):
    cycle = pa.array([*values, None], kind)
    return pa.table({"k": range(ROWS), "p": cycle.take([k % len(cycle) for k in range(ROWS)])})


def check(result, wanted):
    partitions = [list(files) for _, files in groupby(sorted(result.files()), os.path.dirname)]
    keys = [[k for file in files for k in pq.ParquetFile(file).read(["k"])["k"].to_pylist()] for files in partitions]
    assert all(some == sorted(some, reverse=True) for some in keys)
    assert sorted(k for some in keys for k in some) == list(wanted)
    assert sum(map(len, partitions)) < 2 * len(partitions)


@pytest.mark.parametrize("limit", [None, ROWS - 7])
def test_a_sorted_query_in_directories(limit):
    query = "SELECT p + 1 AS q, k FROM t ORDER BY -k" + (f" LIMIT {limit}" if limit else "")
    tables = {"t": rows(range(10), pa.int32())}
    result = lockstep.sql(query, tables=tables, out="out", partition_by="q", workers=WORKERS, no_namespaces=True)
    check(result, range(ROWS)[-(limit or ROWS) :])


@pytest.mark.parametrize(
    ("transform", "values", "given", "stored"),
    [
        ("bucket[10]", range(96), pa.uint8(), pa.int64()),
        ("bucket[10]", [Decimal(i - 48) / 10 for i in range(96)], pa.decimal128(5, 1), pa.decimal128(30, 3)),
        ("bucket[10]", [bytes([i] * 3) for i in range(96)], pa.binary(3), pa.binary(3)),
        ("bucket[10]", MOMENTS, pa.timestamp("ns"), pa.timestamp("us")),
        ("month", MOMENTS, pa.timestamp("ms", "UTC"), pa.timestamp("us", "UTC")),
        ("truncate[1]", [str(i) for i in range(96)], pa.string(), pa.string()),
    ],
)
def test_a_sorted_query_in_a_table_goes_by_the_transforms_value(transform, values, given, stored):
    table = Iceberg().create(pa.schema({"k": pa.int64(), "p": stored}), [f"{transform}:p"])
    tables = {"t": rows(values, given)}
    result = lockstep.sql("SELECT * FROM t ORDER BY k DESC", tables=tables, out=table, workers=WORKERS, no_namespaces=True)
    check(result, range(ROWS))
