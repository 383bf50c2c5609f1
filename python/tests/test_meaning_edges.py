"""Queries that are right by the stored values, and must stay so although their columns mean more."""

import datetime

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_meaning import answer, run, write_as_spark

import lockstep


def as_in_duckdb(query):
    got = duckdb.read_parquet(list(map(str, run(query)))).fetchall()
    assert sorted(got) == sorted(duckdb.sql(f"WITH t AS (FROM 't.parquet') {query}").fetchall())


def test_categories_that_were_written_as_text_are_text():
    frame = pd.DataFrame({"c": pd.Categorical(["mid", "high", "low"], ["low", "mid", "high"], ordered=True)})
    frame.to_parquet("t.parquet", schema=pa.schema([("c", pa.string())]))
    as_in_duckdb("SELECT min(c), max(c) FROM t")


@pytest.mark.parametrize("query", ["SELECT c, count(*) FROM t GROUP BY c", "SELECT DISTINCT c FROM t"])
def test_ordered_categories_can_be_grouped(query):
    pd.DataFrame({"c": pd.cut([1, 2, 9], 2, labels=["low", "high"])}).to_parquet("t.parquet")
    as_in_duckdb(query)
    assert answer(f"{query} ORDER BY c") == ["low", "high"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM t a JOIN t b ON a.ms = b.s * 1000",
        "SELECT k FROM t WHERE ms / 1e3 = s AND 0.001 * ms = s AND ms // 1000 = s",
        "SELECT k FROM t WHERE ms / (60 * 1000) = s / 60",
        "SELECT k FROM t WHERE s IN (SELECT max(ms / 10) / 100 FROM t)",
        "SELECT ms / 1000 + s, ms / 1000 + k, ms / 60000 - s / 60 FROM t",
        "SELECT k FROM t WHERE ms / 1000 >= k",
    ],
)
def test_a_duration_that_was_converted_by_hand_is_not_converted_again(query):
    units = {"ms": pa.array([60_000, 120_000], pa.duration("ms")), "s": pa.array([60, 120], pa.duration("s"))}
    pq.write_table(pa.table({"k": [1, 500], **units}), "t.parquet")
    as_in_duckdb(query)
    with pytest.raises(lockstep.Refused, match="whether a factor converts"):
        run("SELECT k FROM t WHERE ms < s * 2000")


def test_a_sum_of_durations_must_fit_only_if_it_is_written():
    pq.write_table(pa.table({"wait": pa.array([2**62] * 4, pa.duration("ns"))}), "t.parquet")
    as_in_duckdb("SELECT sum(wait) / 1e9 FROM t HAVING sum(wait) > max(wait)")
    assert answer("SELECT sum(wait) // count(*) FROM t") == [pd.Timedelta(2**62)]


def test_a_constant_may_outgrow_the_type_that_the_writer_noted():
    pd.DataFrame({"x": pd.array([datetime.time(10), None], pd.ArrowDtype(pa.time32("s")))}).to_parquet("t.parquet")
    got = pd.read_parquet(run("SELECT coalesce(x, '23:59:59.999') AS x FROM t"))
    assert sorted(got.x) == [datetime.time(10), datetime.time(23, 59, 59, 999_000)]
    flags = pa.ExtensionArray.from_storage(pa.bool8(), pa.array([1, None], pa.int8()))
    pq.write_table(pa.table({"x": flags}), "t.parquet")
    assert sorted(answer("SELECT coalesce(x, 300) FROM t")) == [1, 300]


@pytest.mark.parametrize(
    ("query", "wanted"),
    [
        ("SELECT count(*) FROM t WHERE d = txt::DATE", [2]),
        ("SELECT d, txt::DATE AS e FROM t WHERE k = 1", [datetime.date(1, 1, 1)]),
        ("SELECT k FROM t WHERE ts::DATE >= DATE '2020-01-01'", [2]),
        ("SELECT k FROM t WHERE '1900-01-01' > ts::DATE", [1]),
    ],
)
def test_casts_to_dates_beside_the_legacy_calendar(query, wanted):
    days = {"d": pa.array([-719164, 0], pa.date32()), "txt": ["0001-01-01", "1970-01-01"]}
    times = pd.to_datetime(["1899-12-30", "2020-01-01"])
    write_as_spark("t", pa.table({"k": [1, 2], "ts": times, **days}), [], version="2.4.8")
    assert answer(query) == wanted


@pytest.mark.xfail(strict=True, raises=lockstep.Error, reason="docs/known-issues.md")
@pytest.mark.parametrize("value", ["sum(wait) FROM waits", "extract(year FROM ts) FROM t"])
def test_gap_a_huge_sum_of_durations_and_the_year_of_an_old_legacy_time_are_answered(value):
    pq.write_table(pa.table({"wait": pa.array([2**62] * 4, pa.duration("ns"))}), "waits.parquet")
    write_as_spark("t", pa.table({"ts": pd.to_datetime(["1899-06-30"])}), [], version="2.4.8")
    result = lockstep.sql(f"SELECT {value}", tables={"waits": "waits.parquet", "t": "t.parquet"}, out="out", no_namespaces=True)
    assert duckdb.read_parquet(result.files()).fetchall() == [(2**64 if "sum" in value else 1899,)]
