"""The same drawn rows are committed to two tables, by Lockstep and by the table's own library. Readers find no difference."""

import contextlib
import os
import random
from collections import Counter
from datetime import UTC, date, datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from lakes import Delta, Iceberg
from pyiceberg import expressions

import lockstep

SEEDS = range(int(os.environ.get("DRAWN_TABLES", 4)))
RUNS, RUN = 4, 2000  # A run is rows with the same values.
NOISE = 1000  # bytes in each row, so that a run fills a small worker's row group
INFINITY, NAN = float("inf"), float("nan")
MOMENTS = [datetime(1, 1, 2), datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(2027, 1, 8, 1, 2, 3, 4)]
VALUES = {
    "int": (pa.int32(), [-(2**31), -1, 0, 2**31 - 1]),
    "long": (pa.int64(), [-(2**63), 2**53 + 1, 2**63 - 1]),
    "flag": (pa.bool_(), [False, True]),
    "text": (pa.string(), ["a", "whole blood", "Zürich", "<`}>%2F/+=", "NULL", "z" * 70]),
    "day": (pa.date32(), [date(1582, 10, 10), date(1969, 12, 31), date(9999, 12, 31)]),
    "naive": (pa.timestamp("us"), MOMENTS),
    "zoned": (pa.timestamp("us", "UTC"), [moment.replace(tzinfo=UTC) for moment in MOMENTS]),
    "price": (pa.decimal128(9, 2), [Decimal("-1.28"), Decimal("0.07"), Decimal("9999999.99")]),
    "debt": (pa.decimal128(38, 2), [Decimal("-" + "9" * 24 + ".99"), Decimal("-5.00"), Decimal("10.00")]),
    "float": (pa.float32(), [-INFINITY, -0.0, 0.25, INFINITY, NAN]),
    "locus.quality": (pa.float64(), [-INFINITY, 0.1, 1e300, INFINITY, NAN]),
    "2 bytes": (pa.binary(), [b"", b"\0", b"\xff" * 20]),
}
MAY_PARTITION = list(VALUES)[:7]
COMPARISONS = {"__lt__": expressions.LessThan, "__eq__": expressions.EqualTo, "__gt__": expressions.GreaterThan}
USUAL_ENCODINGS = {"PLAIN", "RLE", "RLE_DICTIONARY"}


def draw(seed):
    """Returns a row for each run, the partition columns, and filters."""
    source = random.Random(seed)
    columns = {name: pa.array(source.choices([*values, None], k=RUNS), kind) for name, (kind, values) in VALUES.items()}
    runs = pa.table({"run": range(RUNS), **columns})
    values = [(name, value) for name in columns for value in runs[name].drop_null().unique() if value.as_py() == value.as_py()]
    filters = [
        (name, comparison, value) for name, value in values for comparison in ("__eq__", source.choice(["__lt__", "__gt__"]))
    ]
    return runs, source.sample(MAY_PARTITION, 3 * (seed % 2)), filters


def readers(lake):
    """Returns functions that apply a filter to the table, by their names."""
    table = lake.load()

    def with_polars(name, comparison, value):
        scan = pl.scan_delta if isinstance(lake, Delta) else pl.scan_iceberg
        return scan(table).filter(getattr(pl.col(name), comparison)(value.as_py())).select("run").collect().to_arrow()

    def with_the_library(name, comparison, value):
        if isinstance(lake, Delta):
            return table.to_pyarrow_dataset().to_table(["run"], getattr(pc.field(name), comparison)(value))
        return table.scan(COMPARISONS[comparison](name, value.as_py()), ("run",)).to_arrow()

    return {"Polars": with_polars, "its library": with_the_library}


def counts(rows):
    return {one["values"]: one["counts"] for one in pc.value_counts(rows["run"]).to_pylist()}


def answers(lake, filters):
    found = {}
    for reader, read in readers(lake).items():
        for number, one in enumerate(filters):
            try:
                found[reader, number] = counts(read(*one))
            except Exception as error:
                found[reader, number] = type(error)
    return found


def rewrite_and_vacuum(lake):
    """Deletes the first run, compacts the table if its library can, and removes the dead files."""
    table, before = lake.load(), set(lake.files())
    table.delete("run = 0")
    if isinstance(lake, Delta):
        table.optimize.compact()
        table.vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    else:
        for file in before - set(lake.files()):
            os.remove(file)
    lake.forget_history()


@pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])
@pytest.mark.parametrize("seed", SEEDS)
def test_a_table_is_read_as_if_its_own_library_had_written_it(lake, seed):
    runs, by, filters = draw(seed)
    rows = runs.take([k // RUN for k in range(RUNS * RUN)]).append_column("k", [range(RUNS * RUN)])
    rows = rows.append_column("noise", [list(map(random.Random(seed).randbytes, [NOISE] * len(rows)))])
    pq.write_table(rows, source := os.path.abspath("rows.parquet"), row_group_size=RUN // 8)
    job = {"workers": 1, "no_namespaces": True, "progress": False, "memory": "128MiB"}
    for name in "ours", "theirs":
        os.mkdir(name)
    with contextlib.chdir("theirs"):
        lake.create(rows.schema, by)
        lake.append(rows)
    with contextlib.chdir("ours"):
        files = lockstep.sql("SELECT * FROM t", tables={"t": source}, out=lake.create(rows.schema, by), **job).files()
    groups = [group for file in files for group in pq.read_metadata(file).to_dict()["row_groups"]]
    assert by or len(groups) > len(files)
    assert {name for group in groups for chunk in group["columns"] for name in chunk["encodings"]} <= USUAL_ENCODINGS

    for change, live in (lambda _: None, runs), (rewrite_and_vacuum, runs[1:]):
        with contextlib.chdir("theirs"):
            change(lake)
            theirs = answers(lake, filters)
        with contextlib.chdir("ours"):
            change(lake)
            for (reader, number), got in answers(lake, filters).items():
                name, comparison, value = filters[number]
                right = dict.fromkeys(counts(live.filter(getattr(pc.field(name), comparison)(value))), RUN)
                assert got in (right, theirs[reader, number]), (reader, filters[number], by)
            again = lockstep.sql("SELECT * FROM t", tables={"t": lake.load()}, out="again", overwrite=True, **job)
        read_back = again.dataset().to_table(runs.column_names).to_pylist()
        assert Counter(map(repr, read_back)) == dict.fromkeys(map(repr, live.to_pylist()), RUN)
