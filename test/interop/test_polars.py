import datetime
import decimal

import pandas as pd
import polars as pl
from polars.testing import assert_frame_equal

GRADES = pl.Enum(["low", "middle", "high"])


def frame(first=0):
    return pl.DataFrame({
        "k": range(first, first + 3),
        "grade": pl.Series(["high", None, "low"], dtype=GRADES),
        "grades": pl.Series([["high", "low"], None, []], dtype=pl.List(GRADES)),
        "category": pl.Series(["b", None, "a"], dtype=pl.Categorical),
        "wait": pl.Series([1, None, 3], dtype=pl.Duration("ns")),
        "zoned": pl.Series([1, None, 3], dtype=pl.Datetime("ms", "America/Lima")),
        "time": [datetime.time(1, 2, 3), None, datetime.time(0)],
        "pair": pl.Series([[1, 2], None, [3, None]], dtype=pl.Array(pl.Int8, 2)),
        "huge": pl.Series([2**100, None, -1], dtype=pl.Int128),
        "price": [decimal.Decimal("1.25"), None, decimal.Decimal(-3)],
        "record": [{"wait": datetime.timedelta(days=1)}, None, {"wait": None}],
        "nothing": [None] * 3,
    })


def assert_same(files, want):
    assert_frame_equal(pl.read_parquet(files).sort("k"), want.sort("k"))


def test_every_type_comes_back_from_either_side(lockstep, table, keys):
    frame().write_parquet(table / "a.parquet")
    frame(3).write_parquet(table / "b.parquet")
    assert_same(lockstep.join(table, keys), pl.read_parquet(table))
    assert_same(lockstep.join(keys, table), pl.read_parquet(table))


def test_two_frames_with_the_same_names(lockstep, table):
    left, right = frame(), frame(1)
    right.columns = ["k", *reversed(right.columns[1:])]
    left.write_parquet(table / "a.parquet")
    right.write_parquet(table / "b.parquet")
    assert_same(lockstep.join(table / "a.parquet", table / "b.parquet"), left.join(right, on="k", suffix="_1"))


def test_partition_columns_keep_the_types_that_the_files_give_them(lockstep, table, keys):
    partitions = {"chrom": ["1", "2", None], "lane": pl.Series([1, 2, 3], dtype=pl.Int16), "passed": [True, False, True],
                  "at": [datetime.datetime(2020, 1, 1, 1, 2, 3)] * 3, "day": [datetime.date(2020, 1, 1)] * 3}
    frame().hstack(pl.DataFrame(partitions)).write_parquet(table, partition_by=[*partitions, "grade"])
    assert_same(lockstep.join(table, keys), pl.read_parquet(table))


def test_a_path_that_contradicts_its_file_is_refused(lockstep, table, keys):
    pl.DataFrame({"k": [1], "chrom": ["1"]}).write_parquet(table, partition_by="chrom")
    (table / "chrom=1").rename(table / "chrom=chr1")
    lockstep.refuses(table, keys, '"chrom"', "chrom=chr1")


def test_a_schema_that_evolved(lockstep, table, keys):
    frame().select("k", "wait").write_parquet(table / "a.parquet")
    frame(3).write_parquet(table / "b.parquet")
    assert_same(lockstep.join(table, keys), pl.concat(map(pl.read_parquet, sorted(table.iterdir())), how="diagonal"))


def test_enums_that_differ_are_text(lockstep, table, keys):
    for k, (name, values) in enumerate({"a": ["low", "high"], "b": ["other", "low"]}.items()):
        pl.DataFrame({"k": [k], "grade": pl.Series(values[:1], dtype=pl.Enum(values))}).write_parquet(table / f"{name}.parquet")
    assert sorted(pl.read_parquet(lockstep.join(table, keys))["grade"]) == ["low", "other"]


def test_beside_a_table_of_pandas(lockstep, table):
    frame().drop("huge").write_parquet(table / "a.parquet")
    counts = pd.DataFrame({"k": range(3), "count": pd.array([2**62 + 1, None, 1], "Int64"), "cohort": pd.Categorical(["x", "y", "x"])})
    counts.to_parquet(table / "b.parquet")
    files = lockstep.join(table / "a.parquet", table / "b.parquet")
    assert_same(files, pl.read_parquet(table / "a.parquet").join(pl.read_parquet(table / "b.parquet"), on="k"))
    pd.testing.assert_frame_equal(pd.read_parquet(files, columns=list(counts)).sort_values("k", ignore_index=True), counts, check_categorical=False)


def test_an_empty_result_keeps_its_types(lockstep, table, keys):
    frame(200).write_parquet(table / "a.parquet")
    assert_same(lockstep.join(table, keys), frame().clear())
