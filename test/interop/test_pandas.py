import pandas as pd
import pytest


def frame(first=0):
    return pd.DataFrame({
        "k": range(first, first + 3),
        "nullable": pd.array([2**62 + 1, None, -1], "Int64"),
        "small": pd.array([1, None, 255], "UInt8"),
        "flag": pd.array([True, None, False], "boolean"),
        "ratio": pd.array([0.5, None, 1], "Float32"),
        "text": pd.array(["a", None, ""], "string"),
        "backed": pd.array([1, None, 3], "int32[pyarrow]"),
        "wait": pd.to_timedelta([1, None, 3], unit="ns"),
        "zoned": pd.date_range("2021-03-27", periods=3, tz="Europe/Paris"),
        "month": pd.period_range("2020-01", periods=3, freq="M"),
        "span": pd.interval_range(0, 3),
    })


def assert_same(files, want, **options):
    def ordered(rows):
        return rows.sort_values("k").reset_index(drop=rows.index.names == [None])

    pd.testing.assert_frame_equal(ordered(pd.read_parquet(files, partitioning=None)), ordered(want), **options)


def test_every_type_comes_back_from_either_side(lockstep, table, keys):
    frame().to_parquet(table / "a.parquet")
    frame(3).to_parquet(table / "b.parquet")
    assert_same(lockstep.join(table, keys), pd.read_parquet(table))
    assert_same(lockstep.join(keys, table), pd.read_parquet(table))


def test_two_frames_with_the_same_names(lockstep, table):
    left, right = frame(), frame(1)
    right.columns = ["k", *reversed(right.columns[1:])]
    left.to_parquet(table / "a.parquet")
    right.to_parquet(table / "b.parquet")
    assert_same(lockstep.join(table / "a.parquet", table / "b.parquet"), left.merge(right, on="k", suffixes=("", "_1")))


def test_a_named_index_is_not_lost(lockstep, table, keys):
    want = frame().set_index("text")
    want.to_parquet(table / "a.parquet")
    got = pd.read_parquet(lockstep.join(table, keys))
    got = got.reset_index(drop=got.index.names == [None]).sort_values("k")
    assert got["text"].tolist()[::2] == ["a", ""]


def test_an_index_that_is_only_in_the_metadata_is_not_lost(lockstep, table, keys):
    frame().set_index(pd.RangeIndex(10, 13, name="sample")).to_parquet(table / "a.parquet")
    lockstep.refuses(table, keys, '"sample"', "index=True")


def test_an_ordered_category_is_refused(lockstep, table, keys):
    grades = pd.CategoricalDtype(["low", "middle", "high"], ordered=True)
    pd.DataFrame({"k": range(4), "grade": pd.Series(["high", "low", None, "middle"], dtype=grades)}).to_parquet(table / "a.parquet")
    lockstep.refuses(table, keys, '"grade"', "as_unordered")


@pytest.mark.parametrize("how", ["left", "full"])
def test_padded_columns_stay_exact(lockstep, table, keys, how):
    rows = frame().assign(large=[2**62 + 1, 2, 3], byte=pd.array([1, 2, 3], "uint8"), done=[True, False, True], kind=pd.Categorical(list("aba")))
    rows.to_parquet(table / "a.parquet")
    want = pd.DataFrame({"k": range(100)}).merge(rows.astype({"large": "Int64", "byte": "UInt8", "done": "boolean"}), on="k", how="left")
    if how == "full":  # the key may be NULL, too
        want = want.astype({"k": "Int64"})
    got = pd.read_parquet(lockstep.join(keys, table, how=how), partitioning=None).sort_values("k").reset_index(drop=True)
    pd.testing.assert_frame_equal(got, want, check_categorical=False)


@pytest.mark.parametrize("statistics", [True, False])
@pytest.mark.parametrize("dtype, start", [("int64", 2**53 - 1), ("int64", -(2**53) - 1), ("uint64", 2**64 - 3)])
def test_large_intervals_stay_exact(lockstep, table, keys, dtype, start, statistics):
    spans = pd.IntervalIndex.from_breaks(pd.Index([start, start + 1, start + 2], dtype=dtype))
    want = pd.DataFrame({"k": [0, 1], "span": spans})
    want.to_parquet(table / "a.parquet", write_statistics=statistics, row_group_size=1)
    want[["k"]].to_parquet(keys)
    assert_same(lockstep.join(keys, table), want)
    assert_same(lockstep.join(table, keys, how="left"), want)
    out, padded = lockstep.attempt(keys, table, "k", "--how", "left")
    assert padded.returncode == 2 and '"span"' in padded.stderr


@pytest.mark.parametrize("dtype", ["int64", "uint8"])
@pytest.mark.parametrize("hows", [("left", "inner"), ("inner", "left")])
def test_padded_intervals_go_with_others(lockstep, table, keys, dtype, hows):
    rows = pd.DataFrame({"k": range(3), "span": pd.IntervalIndex.from_breaks(pd.Index(range(4), dtype=dtype))})
    rows.to_parquet(table / "a.parquet")
    files = [file for how in hows for file in lockstep.join(keys, table, how=how)]
    want = pd.concat(pd.read_parquet(keys).merge(rows.astype({"span": "interval[float64]"}), how=how) for how in hows)
    assert_same(lockstep.join(lockstep.listed(files), keys), want)


@pytest.mark.parametrize("first, second", [("int64", "Int64"), ("Int32", "int64")])
def test_integers_stay_exact_where_a_file_lacks_them(lockstep, table, keys, first, second):
    pd.DataFrame({"k": [0], "n": pd.array([1], first)}).to_parquet(table / "a.parquet")
    pd.DataFrame({"k": [1], "n": pd.array([2**62 + 1], second)}).to_parquet(table / "b.parquet")
    pd.DataFrame({"k": [2]}).to_parquet(table / "c.parquet")
    assert_same(lockstep.join(table, keys), pd.DataFrame({"k": range(3), "n": pd.array([1, 2**62 + 1, None], "Int64")}))


def test_a_full_join_of_two_widths_keeps_its_key_exact(lockstep, table):
    pd.DataFrame({"k": pd.array([1, None], "Int32")}).to_parquet(table / "a.parquet")
    pd.DataFrame({"k": pd.array([2**53 + 1], "Int64")}).to_parquet(table / "b.parquet")
    files = lockstep.join(table / "a.parquet", table / "b.parquet", how="full")
    assert_same(files, pd.DataFrame({"k": pd.array([1, 2**53 + 1, None], "Int64")}))


def test_months_do_not_match_days(lockstep, table):
    for unit in "MD":
        pd.DataFrame({"k": pd.period_range("1970-01-01", periods=3, freq=unit)}).to_parquet(table / unit)
    lockstep.refuses(table / "M", table / "D", "cannot be compared", "pandas.period")
    assert_same(lockstep.join(table / "M", table / "M", how="full"), pd.read_parquet(table / "M"))


def test_partitions(lockstep, table, keys):
    want = frame().assign(chrom=["1", "X", "X"], lane=[1, 2, 3])
    want.to_parquet(table, partition_cols=["chrom", "lane"])
    assert_same(lockstep.join(table, keys), want)
