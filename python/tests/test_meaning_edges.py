"""Queries that are right by the stored values, and must stay so although their columns mean more."""

import datetime
from pathlib import Path

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from pyiceberg.catalog.sql import SqlCatalog
from test_meaning import QUIET, answer, run, write_as_spark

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
        "SELECT k, ms < s * 2000, ms + ms > s * 1500, ms / 2000 < s, ms + s * 2000 > ms * 4 FROM t",
    ],
)
def test_a_duration_that_was_converted_by_hand_is_not_converted_again(query):
    units = {"ms": pa.array([60_000, 120_000], pa.duration("ms")), "s": pa.array([60, 120], pa.duration("s"))}
    pq.write_table(pa.table({"k": [1, 500], **units}), "t.parquet")
    as_in_duckdb(query)
    with pytest.raises(lockstep.Refused, match="whether a factor converts"):
        run("SELECT k FROM t WHERE ms < s * 2")


def test_a_sum_of_durations_that_does_not_fit_is_a_number():
    pq.write_table(pa.table({"wait": pa.array([2**62] * 4, pa.duration("ns"))}), "t.parquet")
    as_in_duckdb("SELECT sum(wait) / 1e9 FROM t HAVING sum(wait) > max(wait)")
    as_in_duckdb("SELECT sum(wait), sum(wait) // count(*), sum(wait // 8) * 8, sum(wait // 4) + sum(wait // 4) FROM t")
    as_in_duckdb("SELECT sum(w) FROM (SELECT wait // 4 AS w FROM t UNION ALL SELECT wait // 4 FROM t)")
    assert answer("SELECT sum(wait) // 4 FROM t") == answer("SELECT sum(wait) // count(*) FROM t") == [2**62]  # with no unit


def test_a_sum_of_durations_is_a_duration_just_if_all_fit():
    pq.write_table(pa.table({"k": [1] * 16, "wait": pa.array([2**56] * 16, pa.duration("ns"))}), "t.parquet")
    as_in_duckdb("SELECT sum(a.wait) FROM t a JOIN t b USING (k)")
    waits = pa.array([2**62, 2**62 - 1, -(2**62), -(2**62) - 1, 5, None], pa.duration("ns"))
    pq.write_table(pa.table({"k": [1, 1, 2, 2, 3, 4], "wait": waits}), "t.parquet")
    for most, stored in (0, waits.type), (1, waits.type), (4, pa.decimal128(38)):
        query = f"SELECT k, sum(wait) AS total, max(wait) AS longest, 'x' AS p FROM t WHERE k <= {most} GROUP BY k ORDER BY 2"
        wanted = duckdb.sql(f"WITH t AS (FROM 't.parquet') {query}").fetchall()
        for n, flags in enumerate([{}, {"partition_by": "p"}]):
            files = lockstep.sql(query, tables={"t": "t.parquet"}, out=f"sums-{most}-{n}", **flags, **QUIET).files()
            assert duckdb.read_parquet(files, hive_partitioning=True).fetchall() == wanted
            assert all(pq.read_schema(file).types[1:3] == [stored, waits.type] for file in files)
    table = DeltaTable.create("table", pa.schema({"total": pa.int64()}))
    lockstep.sql("SELECT sum(wait)::BIGINT AS total FROM t", tables={"t": "t.parquet"}, out=table, **QUIET)
    assert table.to_pyarrow_table()["total"].to_pylist() == [3]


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


@pytest.mark.parametrize("footer", [{"version": "2.4.8"}, {"legacyDateTime": "", "legacyINT96": "", "timeZone": "Etc/UTC"}])
def test_old_legacy_times_in_utc_are_what_spark_reads(footer):
    times = [datetime.datetime(*day, 12, 30) for day in [(1, 1, 1), (1000, 12, 30), (1582, 10, 4), (1582, 10, 15), (1899, 6, 30)]]
    epoch, micro = datetime.datetime(1970, 1, 1), datetime.timedelta(microseconds=1)
    stored = [(t - epoch + datetime.timedelta(days)) // micro for t, days in zip(times, [-2, 6, 10, 0, 0], strict=True)]
    old = pa.array([-719164] * 5, pa.date32())
    write_as_spark("t", pa.table({"k": range(5), "ts": pa.array(stored, pa.timestamp("us")), "d": old}), [], **footer)
    assert answer("SELECT extract(year FROM ts) FROM t ORDER BY k") == [t.year for t in times]
    assert answer("SELECT ts::DATE, ts, d FROM t ORDER BY k") == [t.date() for t in times]
    assert sorted(answer("SELECT ts + INTERVAL 1 HOUR, ts, d FROM t")) == [t.replace(hour=13) for t in times]
    assert answer("SELECT k FROM t WHERE ts = TIMESTAMP '1000-12-30 12:30:00'") == [1]


@pytest.mark.parametrize(
    ("zone", "read"), [("Asia/Tokyo", "1849-12-31 23:41:01"), ("Asia/Manila", "1849-12-31 23:56:00"), ("GMT+09:00", "1850-01-01")]
)
def test_an_old_legacy_time_in_another_zone_is_what_spark_reads(zone, read):
    times = pa.table({"k": [1, 2], "ts": pd.to_datetime(["1850-01-01 00:00", "1899-12-15 12:00"])})
    write_as_spark("t", times, [], legacyINT96="", timeZone=zone)
    first = datetime.datetime.fromisoformat(read)
    assert answer("SELECT extract(day FROM ts) FROM t ORDER BY k") == [first.day, 15]
    assert answer("SELECT min(ts) FROM t") == [first]
    assert answer(f"SELECT k FROM t WHERE ts = TIMESTAMP '{read}'") == [1]


@pytest.mark.parametrize("beside", ["0", "'{}'::JSON"], ids=["streamed", "written by DuckDB"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT min(o), max(o), min(s.m), max(l[1]), min(o::VARCHAR), min(coalesce(o, 'mid')), min(nullif(o, 'mid')) FROM t",
        "SELECT o, o < 'mid', o < 'zz', o < p, greatest(o, 'mid') FROM t ORDER BY o",
        "SELECT a.o < b.o, greatest(a.o, b.o) FROM t a JOIN t b USING (k) ORDER BY a.o DESC, b.p",
        "SELECT min(o), min(p) FROM (SELECT o, p FROM t UNION ALL SELECT o, o FROM t)",
    ],
)
def test_an_enum_of_duckdb_is_ordered_as_duckdb_orders_it(query, beside):
    t = duckdb.sql(f"""
        SELECT 1 AS k, x::ENUM('low', 'mid', 'high', 'it''s "ü"') AS o, x::ENUM('mid', 'low', 'high') AS p,
            {{'n': 1, 'm': o}} AS s, [o] AS l, {beside} AS other FROM unnest(['mid', 'high', 'low']) AS given(x)""")
    files = lockstep.sql(query, tables={"t": t}, out="out", **QUIET).files()
    assert duckdb.read_parquet(files).fetchall() == duckdb.sql(query).fetchall()


def test_a_joins_filter_compares_an_enum_of_duckdb_with_text():
    t = duckdb.sql("SELECT unnest(['low', 'mid', 'high'])::ENUM('low', 'mid', 'high') AS o")
    assert lockstep.join(t, t, on="o", left_where="o < 'mid'", out="out", **QUIET).rows == len(t.filter("o < 'mid'"))


def test_a_partition_by_ordered_categories_has_the_order_in_which_pandas_reads_it():
    levels = ["low", "mid", "high"]
    pd.DataFrame({"k": 1, "c": pd.Categorical(levels, levels, ordered=True)}).to_parquet("t.parquet", partition_cols=["c"])
    assert answer("SELECT c FROM t ORDER BY c") == list(pd.read_parquet("t.parquet").c.sort_values())


def write_durations():
    units = {"ms": pa.array([5000, 7000], pa.duration("ms")), "s": pa.array([5, 9], pa.duration("s"))}
    pq.write_table(pa.table({"k": [1, 2], **units}), "t.parquet")


def test_a_duration_that_may_have_been_converted_is_written_as_a_number():
    write_durations()
    for values in (
        "ms // 1000, s * 1000, s // 60, ms // 1000 * 1000, s * 2, ms // 10, ms * k // 1000, (ms + ms * 2) // 1000, ms // n",
        "ms // 1000 + s, ms + ms // 1000, coalesce(s, ms // 1000), greatest(ms, ms * n), -(ms // n), ms // 1000 % 60",
        "sum(ms) // count(*), sum(ms) // count(*) // 1000, sum(ms // 1000) // count(*), max(ms // n), sum(ms // n)",
    ):
        query = f"SELECT {values} FROM (SELECT *, 1000 AS n FROM t)"
        assert not any(map(pa.types.is_duration, pq.read_table(run(query)).schema.types))
        as_in_duckdb(query)


def test_a_ratio_of_durations_is_converted_once():
    write_durations()
    as_in_duckdb("SELECT ms / s / 1000, 1000 * (s / ms), ms // s // 1000, ms / s * 0.001, 1000 / (ms / s), ms / ms / 1000 FROM t")
    as_in_duckdb("SELECT ms / s / 10 / 100, ms / s / 2 / 1000, ms / 10 / s / 100, ms / nullif(s, 0) / 1000 * 100 FROM t")
    as_in_duckdb("SELECT round(ms / s) / 1000, (ms / s)::VARCHAR::DOUBLE / 1000 FROM t")
    as_in_duckdb("SELECT sum(ms) / sum(s) / 1000, avg(ms / s) / 1000 FROM t")
    as_in_duckdb("SELECT r / 1000 FROM (SELECT ms / s AS r FROM t) WHERE r / 1000 = 1")


def test_a_ratio_of_durations_that_meets_no_factor_is_the_true_one():
    write_durations()
    ratios = "ms / {s}, {s} // ms, round(ms / nullif({s}, 0), 2), ({s} / ms)::VARCHAR, ms / 1000 / s"
    guarded = "CASE WHEN k = 1 THEN ms / {s} END, coalesce(ms // {s}, 0.0), ms / {s} > {s} / ms"
    for values in ratios, guarded, "DISTINCT ms // {s}", "sum(ms) / sum({s}), max(ms / {s})":
        wanted = duckdb.sql(f"SELECT {values.format(s='(s * 1000)')} FROM 't.parquet' ORDER BY 1").fetchall()
        assert duckdb.read_parquet(list(map(str, run(f"SELECT {values.format(s='s')} FROM t ORDER BY 1")))).fetchall() == wanted


def test_a_ratio_of_durations_is_the_same_in_a_table():
    write_durations()
    table = DeltaTable.create("table", pa.schema({"r": pa.float64()}))
    lockstep.sql("SELECT ms / s AS r FROM t WHERE k = 1", tables={"t": "t.parquet"}, out=table, **QUIET)
    assert table.to_pyarrow_table()["r"].to_pylist() == [1]
    with pytest.raises(lockstep.Refused, match="cast both to BIGINT"):
        lockstep.sql("SELECT ms / s / k AS r FROM t", tables={"t": "t.parquet"}, out=table, **QUIET)


@pytest.mark.parametrize(
    "value",
    [
        "ms / s, ms / s / 1000",
        "ms / s * 100",
        "ms / s / k",
        "ms / s > 1",
        "ms // 1000 + s = ms",
        "least(ms / 1000, s, ms)",
    ],
)
def test_units_that_a_querys_factors_leave_different_are_refused(value):
    write_durations()
    with pytest.raises(lockstep.Refused, match="cast both to BIGINT"):
        run(f"SELECT {value} FROM t")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k FROM t WHERE ms > CASE WHEN k = 1 THEN 100 ELSE 20000 END",
        "SELECT ms + CASE WHEN k = 1 THEN 1 ELSE 2 END * 1000 FROM t",
        "SELECT 1 FROM t UNION ALL SELECT ms FROM t UNION ALL SELECT 0 FROM t",
        f"SELECT sum(ms) FROM (SELECT ms FROM t UNION ALL SELECT {2**62} FROM t)",
        "SELECT k FROM (SELECT k, ms, 6000 AS most FROM t) WHERE ms > most",
        "SELECT k FROM t JOIN (SELECT 5000 AS n FROM t UNION ALL SELECT 1 FROM t) u ON ms = n",
        "SELECT k FROM t WHERE ms IN (SELECT CASE WHEN k = 1 THEN 5000 END AS n FROM t GROUP BY n)",
        "SELECT k FROM t WHERE (ms / 1000)::BIGINT = s AND ms::DOUBLE / 1000 = s",
    ],
)
def test_constants_and_casts_count_the_units_of_a_duration_wherever_they_come_from(query):
    write_durations()
    as_in_duckdb(query)


@pytest.mark.parametrize(
    "condition", ["ms > CASE WHEN k = 1 THEN 100 ELSE k END", "ms > n + k", "ms > coalesce(n, k)", "n BETWEEN s AND ms"]
)
def test_numbers_of_no_clear_unit_are_refused_beside_a_duration(condition):
    write_durations()
    with pytest.raises(lockstep.Refused, match="duration"):
        run(f"SELECT k FROM (SELECT *, 6000 AS n FROM t) WHERE {condition}")


def test_a_string_of_a_table_with_a_schema_is_text_whatever_its_files_say():
    levels = ["lo", "mid", "hi"]
    pl.DataFrame({"c": pl.Series(levels, dtype=pl.Enum(levels))}).with_columns(s=pl.struct("c")).write_delta("delta")
    catalog = SqlCatalog("c", uri="sqlite:///c.db", warehouse=Path("lake").absolute().as_uri())
    catalog.create_namespace("n")
    iceberg = catalog.create_table("n.t", pa.schema({"c": pa.string()}))
    iceberg.append(pa.table(pd.DataFrame({"c": pd.Categorical(levels, levels, ordered=True)})))
    for n, (t, c) in enumerate([(DeltaTable("delta"), "c"), (DeltaTable("delta"), "s.c"), (iceberg, "c")]):
        result = lockstep.sql(f"SELECT c FROM t WHERE {c} >= 'lo' ORDER BY {c}", tables={"t": t}, out=f"out{n}", **QUIET)
        assert result.dataset().to_table()["c"].to_pylist() == ["lo", "mid"]
        lockstep.join(t, t, on="c", how="semi", out=f"join{n}", **QUIET)
        lockstep.verify(t, t, on="c", how="semi", out=f"join{n}")


def write_old_and_recent(**footer):
    days = [-719164, 0]
    times = pa.array([day * 86400 * 10**6 for day in days], pa.timestamp("us"))
    dates = {"d": pa.array(days, pa.date32()), "recent": pa.array([0, 1], pa.date32())}
    write_as_spark("t", pa.table({"k": [1, 2], "ts": times, "txt": ["0001-01-01", "1970-01-02"], **dates}), [], **footer)


@pytest.mark.parametrize(
    "condition",
    [
        "d = txt::TIMESTAMP::DATE",
        "ts = txt::TIMESTAMP",
        "d = recent - 719162",
        "ts = recent - INTERVAL 1969 YEAR",
        "d IN (SELECT min(x) FROM (SELECT recent AS x FROM t UNION ALL SELECT coalesce(recent - 719162, recent) FROM t))",
    ],
)
def test_a_computed_date_meets_the_legacy_calendar(condition):
    write_old_and_recent(version="2.4.8")
    assert answer(f"SELECT k FROM t WHERE {condition}") == [1]


def test_a_computed_date_is_written_in_the_calendar_of_its_file():
    write_old_and_recent(version="2.4.8")
    got = pq.read_table(run("SELECT d, recent - 719162 AS e FROM t WHERE k = 1"))
    assert got["d"] == got["e"]


def test_old_times_in_an_unknown_zone_meet_computed_ones_that_are_recent():
    write_old_and_recent(legacyDateTime="", legacyINT96="", timeZone="Asia/Unknown")
    assert answer("SELECT k, ts, d, recent + 1 FROM t WHERE ts < recent - INTERVAL 2 DAY") == [1]
    with pytest.raises(lockstep.Failed, match="LEGACY"):
        run("SELECT k FROM t WHERE ts = txt::TIMESTAMP")


def greatest(t, out):
    return lockstep.sql("SELECT max(c) FROM t", tables={"t": t}, out=out, **QUIET).dataset().to_table()[0][0].as_py()


def in_order(*values):
    return pa.table(pd.DataFrame({"k": 1, "c": pd.Categorical(values, values, ordered=True)}))


def test_the_chunks_of_a_table_give_its_categories_one_order():
    chunks = pa.concat_tables([in_order("lo", "hi"), in_order("lo", "mid", "hi")])
    assert greatest(chunks, "table") == greatest(chunks.to_reader(), "reader") == "hi"
    assert greatest(in_order(1, 2, 3), "numbers") == 3


@pytest.mark.parametrize("orders", [[(3, 2, 1)], [(1, 2), (2, 1)], [("a", "b"), ("b", "a")]], ids=str)
def test_an_order_that_no_file_can_keep_refuses_only_what_needs_it(orders):
    t = pa.concat_tables(in_order(*values) for values in orders)
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        greatest(t, "max")
    assert lockstep.sql("SELECT DISTINCT c FROM t", tables={"t": t}, out="out", **QUIET).rows == len(orders[0])


def test_a_lost_order_is_lost_for_an_element_too():
    t = pa.table({"l": pa.ListArray.from_arrays([0, 1, 2], in_order(2, 1)["c"].chunk(0))})
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        lockstep.sql("SELECT max(l[1]) FROM t", tables={"t": t}, out="out", **QUIET)


def test_a_partition_by_an_enum_keeps_its_order_for_the_next_job():
    t = pl.DataFrame({"k": [1, 2], "c": pl.Series(["lo", "hi"], dtype=pl.Enum(["lo", "hi"]))})
    lockstep.join(t, t, on="k", how="semi", out="enum", partition_by="c", **QUIET)
    lockstep.verify(t, t, on="k", how="semi", out="enum", partition_by="c")
    assert greatest("enum", "max") == "hi"
    passed = lockstep.join("enum", t, on="c", how="full", left_where="c = 'hi'", out="passed", **QUIET)
    assert sorted(pl.read_parquet(passed.files())["c"]) == ["hi", "lo"]
    lockstep.sql("SELECT k + 2 AS k, c::VARCHAR AS c FROM t", tables={"t": t}, out="text", partition_by="c", **QUIET)
    assert greatest("text", "max of text") == "lo"
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        greatest(["enum", "text"], "max of both")


def test_a_partition_by_an_enum_keeps_its_order_through_two_jobs():
    frame = pl.DataFrame({"k": [1, 2], "c": pl.Series(["lö", "hi"], dtype=pl.Enum(["lö", "hi"]))})
    lockstep.sql("SELECT * FROM t", tables={"t": frame}, out="first", partition_by="c", **QUIET)
    lockstep.sql("SELECT * FROM t", tables={"t": "first"}, out="second", partition_by="c", **QUIET)
    lockstep.join("second", frame, on="k", how="semi", out="third", partition_by="c", **QUIET)
    assert greatest("third", "max") == "hi"


def test_a_lost_order_leaves_a_structs_other_members_alone():
    s = pa.StructArray.from_arrays([pa.array([[1], [2]]), in_order(2, 1)["c"].chunk(0), pa.array([5, 6])], ["l", "c", "n"])
    tables = {"t": pa.table({"s": s, "l": pa.ListArray.from_arrays([0, 1, 2], s)})}
    assert lockstep.sql("SELECT 1 FROM t WHERE s.n > 5 AND l[1].l[1] > 1", tables=tables, out="out", **QUIET).rows == 1
    for lost in "s.c", "l[1].c":
        with pytest.raises(lockstep.Refused, match="ordered categories"):
            lockstep.sql(f"SELECT max({lost}) FROM t", tables=tables, out="max", **QUIET)


@pytest.mark.parametrize("beside", ["0", "uuid()"], ids=["streamed", "written by DuckDB"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT min(c)::VARCHAR, max(c)::VARCHAR, max(l[1])::VARCHAR FROM (SELECT c, l FROM t UNION ALL SELECT c, l FROM t)",
        "SELECT c::VARCHAR AS text, c > 9, c < '-9', c >= k, c = '10', greatest(c, l[1])::VARCHAR FROM t ORDER BY c",
    ],
)
def test_a_bignum_is_ordered_as_a_number(query, beside):
    numbers = [str(n) for n in (9, 10, 100, 0, -9, -10, -19, -21, 10**50, -(10**50))]
    t = duckdb.sql(f"SELECT x::BIGNUM AS c, [c] AS l, 10 AS k, {beside} FROM unnest({numbers} || [NULL]) v(x)")
    files = lockstep.sql(query, tables={"t": t}, out="out", **QUIET).files()
    assert duckdb.read_parquet(files).fetchall() == duckdb.sql(query).fetchall()


@pytest.mark.parametrize("beside", ["0", "uuid()"], ids=["streamed", "written by DuckDB"])
def test_two_enums_of_one_name_keep_their_own_orders(beside):
    t = duckdb.sql(f"SELECT x::ENUM('b', 'a') AS c, x::ENUM('a', 'b') AS c, {beside} FROM unnest(['a', 'b']) v(x)")
    assert greatest(t, "max") == "a"


def test_numeric_categories_in_a_file_compare_as_numbers_as_in_pandas():
    in_order(3, 2, 1).to_pandas().to_parquet("t.parquet")
    assert greatest("t.parquet", "max") == pd.read_parquet("t.parquet")["c"].max() == 3


def write_as_fastparquet(*values):
    """Its dictionary has the categories in their order, and it writes no Arrow schema."""
    table = in_order(*values)
    with pq.ParquetWriter("t.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"pandas": table.schema.metadata[b"pandas"].replace(b"pyarrow", b"fastparquet")})


@pytest.mark.parametrize("values", [(-1, 2, 256), (-1.5, -0.5, 2.0)], ids=str)
def test_numbers_that_fastparquet_has_put_in_another_order_refuse_only_what_needs_it(values):
    write_as_fastparquet(*values)
    assert greatest("t.parquet", "ascending") == values[-1]
    write_as_fastparquet(*reversed(values))
    with pytest.raises(lockstep.Refused, match="do not ascend"):
        greatest("t.parquet", "descending")
    assert lockstep.sql("FROM t WHERE c = 2", tables={"t": "t.parquet"}, out="equal", **QUIET).rows == 1


def test_damage_that_leaves_a_valid_file_is_read_as_pyarrow_reads_it():
    file, value = Path("t.parquet"), 0x1122334455667788
    pq.write_table(pa.table({"v": [0, value, 2**62]}), file, compression="none", use_dictionary=False)
    file.write_bytes(file.read_bytes().replace(value.to_bytes(8, "little"), (value ^ 1).to_bytes(8, "little")))
    assert sorted(answer("SELECT v FROM t")) == pq.read_table(file)["v"].to_pylist() == [0, value ^ 1, 2**62]


@pytest.mark.parametrize("columns", ["recent - 719162, s", "*, recent + 1", "min(d), min(s.ts)"])
def test_a_legacy_struct_and_a_computed_date_are_written_in_one_calendar(columns):
    old = -719164  # 0001-01-01 in the legacy calendar
    d, ts = pa.array([old], pa.date32()), pa.array([old * 86400 * 10**6], pa.timestamp("us"))
    rows = pa.table({"d": d, "s": pa.StructArray.from_arrays([d, ts], ["d", "ts"]), "recent": pa.array([0], pa.date32())})
    write_as_spark("t", rows, [], version="2.4.8")
    (file,) = run(f"SELECT {columns} FROM t")
    assert b"org.apache.spark.legacyDateTime" not in pq.read_metadata(file).metadata
    (row,), first = pq.read_table(file).to_pylist(), datetime.date(1, 1, 1)
    assert next(iter(row.values())) == first
    assert "s" not in row or row["s"]["d"] == row["s"]["ts"].date() == first


def test_each_member_of_a_struct_has_its_own_calendar():
    first, old = datetime.datetime(1, 1, 1), -719164
    legacy = {"d": pa.array([old], pa.date32()), "ts": pa.array([old * 86400 * 10**6], pa.timestamp("us"))}
    plain = {"d": pa.array([first.date()]), "ts": pa.array([first])}
    for key, member in ("legacyINT96", "ts"), ("legacyDateTime", "d"):
        s = pa.table(plain | {member: legacy[member]}).to_struct_array().chunk(0)
        nested = {"s": s, "l": pa.ListArray.from_arrays([0, 1], s), "m": pa.MapArray.from_arrays([0, 1], [1], s)}
        rows = pa.table(nested | {"recent": pa.array([0], pa.date32())})
        with pq.ParquetWriter("t.parquet", rows.schema, use_deprecated_int96_timestamps=member == "ts", store_schema=False) as f:
            f.write_table(rows)
            f.add_key_value_metadata({"org.apache.spark.version": "4.0.1", f"org.apache.spark.{key}": ""})
        for part in "s.d", "s.ts", "l[1].d", "l[1].ts":
            assert answer(f"SELECT {part}::DATE::VARCHAR FROM t WHERE {part} = '0001-01-01'") == ["0001-01-01"]
    (file,) = run("SELECT s, l, m, recent + 1 FROM t")
    assert b"org.apache.spark.legacyDateTime" not in pq.read_metadata(file).metadata
    (row,) = pq.read_table(file).to_pylist()
    assert row["s"] == row["l"][0] == row["m"][0][1] == {"d": first.date(), "ts": first}


@pytest.mark.parametrize(
    ("values", "stored"),
    [
        (pa.array([7], pa.duration("s")), pa.int64()),
        (pa.array([[7]], pa.list_(pa.duration("s"))), pa.list_(pa.int64())),
        (pa.array(pd.period_range("2020-01", periods=1, freq="M")), pa.int64()),
    ],
)
def test_a_table_takes_no_numbers_without_their_unit(values, stored):
    table = DeltaTable.create("table", pa.schema({"x": stored}))
    with pytest.raises(lockstep.Refused, match="without its unit"):
        lockstep.sql("SELECT x FROM t", tables={"t": pa.table({"x": values})}, out=table, **QUIET)


@pytest.mark.parametrize("library", ["polars", "pandas"])
def test_categories_keep_their_order_beside_their_own_constants(library):
    order = ["low", "mid", "high"]
    if library == "polars":
        pl.DataFrame({"k": 1, "c": pl.Series(order, dtype=pl.Enum(order))}).write_parquet("t.parquet")
    else:
        pq.write_table(in_order(*order), "t.parquet")
    for rows, wanted in {
        "SELECT c FROM t UNION ALL SELECT 'low' FROM t": "high",
        "SELECT * FROM (SELECT 'low' AS c FROM t UNION ALL SELECT 'mid' FROM t) UNION ALL SELECT c FROM t": "high",
        "SELECT CASE WHEN k > 1 THEN CASE WHEN k = 2 THEN 'mid' END ELSE c END AS c FROM t": "high",
        "SELECT c FROM t UNION ALL SELECT 'absent' FROM t": "mid",
        "SELECT c FROM t UNION ALL SELECT x || 'er' FROM (SELECT 'low' AS x FROM t)": "mid",
    }.items():
        assert answer(f"SELECT c FROM ({rows}) ORDER BY c")[-1] == wanted


def test_a_bignum_stays_one_beside_integers():
    t = duckdb.sql("SELECT x::BIGNUM AS b, 2 AS k FROM unnest(['9', '10', '100']) v(x)")
    values = ["greatest(b, 0) AS c", "coalesce(b, '0') AS c", "greatest(k, b) AS c", "k AS c FROM t UNION ALL SELECT b"]
    for n, value in enumerate(values):
        result = lockstep.sql(f"SELECT max(c) FROM (SELECT {value} FROM t)", tables={"t": t}, out=f"out{n}", **QUIET)
        assert result.dataset().to_table()[0].to_pylist() == ["100"]


def test_other_factors_do_not_undo_a_conversion():
    write_durations()
    as_in_duckdb("SELECT 100 * (ms / 1000) / s, ms / 1000 > s / 2, ms / 1000 > 0.9 * s, 100 * ms / s / k / 1000 FROM t")
    as_in_duckdb("SELECT sum(ms) / 1000 / count(*) > max(s), sum(k * ms) / 1000 / sum(s), avg((ms / 1000) * (ms / 1000)) FROM t")
    as_in_duckdb("SELECT coalesce(ms / s, 0) / 1000, s // 60 || ' min', (s // 60)::VARCHAR FROM t")


def test_sorted_categories_of_several_files_have_the_order_of_their_text():
    for name in "AB", "BC", "CB":
        pq.write_table(in_order(*name), f"{name}.parquet")
    assert greatest(["AB.parquet", "BC.parquet"], "sorted") == "C"
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        greatest(["AB.parquet", "CB.parquet"], "unsorted")


def test_like_takes_a_dotted_capital_for_one_character():
    field = {"name": "c", "type": "string", "nullable": True, "metadata": {"__COLLATIONS": {"c": "spark.UTF8_LCASE"}}}
    write_as_spark("t", pa.table({"c": ["İzmir"]}), [field])
    assert answer("SELECT c FROM t WHERE c LIKE '_ZMIR' AND c LIKE 'İZ%'") == ["İzmir"]


def test_a_date_constant_beside_a_legacy_timestamp_is_as_old_as_a_timestamp():
    times = pa.array([datetime.datetime(1800, 1, 1, 0, 5, 9), None])  # Cairo's mean time was +02:05:09.
    write_as_spark("t", pa.table({"k": [1, 2], "ts": times}), [], legacyDateTime="", legacyINT96="", timeZone="Africa/Cairo")
    for condition in "= {}", "<= {}", "IN ({}, DATE '2020-01-01')", "BETWEEN DATE '1700-01-01' AND {}":
        day = condition.format("DATE '1800-01-01'")
        assert answer(f"SELECT k FROM t WHERE ts {day}") == [1]
    for function in "coalesce", "greatest":
        got = answer(f"SELECT {function}(ts, DATE '1753-01-01')::VARCHAR FROM t ORDER BY k")
        assert got == ["1800-01-01 00:00:00", "1753-01-01 00:00:00"]


def test_a_truncated_duration_keeps_its_unit():
    write_durations()
    for ms in (
        "ms // 1000 * 1000",
        "ms // 60000 * 60 * 1000",
        "round(ms / 1000) * 1000",
        "ms * 2 // 1000 * 1000",
        "ms // 2000 * 1000",
    ):
        with pytest.raises(lockstep.Refused, match="cast both to BIGINT"):
            run(f"SELECT k FROM t WHERE {ms} < s")
        as_in_duckdb(f"SELECT {ms} = ms, {ms} = s * 1000, {ms} / 1000 = s FROM t")
    as_in_duckdb("SELECT ms // 60000 * 60 < s, s // 60 * 60 * 1000 < ms, s // 60 * 60000 < ms FROM t")


def test_a_ratio_of_converted_durations_may_be_per_mille():
    write_durations()
    as_in_duckdb("SELECT 1000 * (ms / 1000) / s, 1000 * ms / (s * 1000), 1000 * s / (ms / 1000), ms * 0.001 * 1e3 / s FROM t")
    as_in_duckdb("SELECT 1000 * sum(ms / 1000) / sum(s), 1000 * (max(ms) / 1000 - min(ms) / 1000) / sum(s) FROM t")
    as_in_duckdb("SELECT ms // 1000 + ms / 1000 > s FROM t")
    for truncated in "ms // 1000", "round(ms / 1000)", "coalesce(ms / 1000, ms // 1000)", "(ms - ms % 1000) // 1000":
        with pytest.raises(lockstep.Refused, match="cast both to BIGINT"):
            run(f"SELECT {truncated} * 1000 / s FROM t")


def test_categories_of_two_writers_keep_their_order_together():
    order = ["low", "mid", "high"]
    enum = pl.DataFrame({"k": 1, "c": pl.Series(order, dtype=pl.Enum(order))})
    lockstep.sql("SELECT * FROM t", tables={"t": enum}, out="parts", partition_by="c", **QUIET)
    of_duckdb = duckdb.sql(f"SELECT 1 AS k, unnest({order})::ENUM{tuple(order)} AS c")

    def beside(other, query):
        result = lockstep.sql(query, tables={"a": enum, "b": other}, out="out", overwrite=True, **QUIET)
        return result.dataset().to_table()[0].to_pylist()

    for other in in_order(*order), "parts", of_duckdb:
        assert beside(other, "SELECT c FROM a UNION ALL SELECT c FROM b ORDER BY c")[::2] == order
        assert beside(other, "SELECT max(coalesce(b.c, a.c)) FROM a JOIN b USING (k)") == ["high"]
    assert len(beside(in_order("mid", "low"), "SELECT c FROM a UNION ALL SELECT c FROM b")) == 5
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        beside(in_order("mid", "low"), "SELECT c FROM a UNION ALL SELECT c FROM b ORDER BY c")


def test_json_stays_json_in_a_union_with_literals_that_spell_it():
    duckdb.sql("""SELECT 1 AS k, '"12"'::JSON AS j""").write_parquet("t.parquet")
    for other in "'0'", """CASE WHEN k = 1 THEN '"3"' ELSE '4' END""":
        as_in_duckdb(f"SELECT j::INTEGER, j::BLOB, j FROM (SELECT j FROM t UNION ALL SELECT {other} FROM t)")
        as_in_duckdb(f"SELECT j FROM (SELECT {other} AS j FROM t UNION ALL SELECT j FROM t) WHERE j <> '4'")
        as_in_duckdb(f"SELECT count(*) FROM t JOIN (SELECT {other} AS x FROM t) u ON j = x")


def write_json_and_text():
    rows = """SELECT '"12"'::JSON AS j, NULL::JSON AS n, unnest(['2.5', '"7"', 'NaN', ' -Infinity', NULL]) AS v"""
    others = """'none' AS word, '[nan, {"a,]": 1,}, ]' AS loose, [j] AS js, [v] AS vs, 3 AS k, DATE '2020-01-01' AS d"""
    duckdb.sql(f"SELECT *, {others} FROM ({rows})").write_parquet("t.parquet")


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT coalesce(v, j) AS c FROM t",
        "SELECT CASE WHEN v IS NULL THEN j ELSE v END AS c FROM t",
        "SELECT greatest(j, v) AS c FROM t",
        "SELECT coalesce(j, word, 'none') AS c FROM t",
        "SELECT v AS c FROM t UNION ALL SELECT k FROM t UNION ALL SELECT j FROM t UNION ALL SELECT NULL::VARCHAR FROM t",
        "SELECT vs[1] AS c FROM (SELECT vs FROM t UNION ALL SELECT js FROM t)",
        "SELECT c FROM (SELECT j AS c FROM t) FULL JOIN (SELECT v AS c FROM t) USING (c)",
    ],
)
def test_text_beside_json_becomes_json(rows):
    write_json_and_text()
    as_in_duckdb(f"SELECT c, c::BLOB, c::DOUBLE::VARCHAR FROM ({rows}) WHERE c IS NOT NULL")
    assert duckdb.read_parquet(list(map(str, run(rows)))).types == ["JSON"]


def test_text_that_becomes_json_must_spell_it():
    write_json_and_text()
    as_in_duckdb("SELECT coalesce(n, loose), coalesce(n::VARCHAR, word) FROM t")
    assert set(answer("SELECT j = word OR j = 'none' FROM t")) == {False}
    for query in "SELECT coalesce(n, word) FROM t", "SELECT j FROM t UNION ALL SELECT '[,]' FROM t":
        with pytest.raises(duckdb.ConversionException):
            duckdb.sql(f"WITH t AS (FROM 't.parquet') {query}").fetchall()
        with pytest.raises(lockstep.Failed, match="cast the JSON to VARCHAR"):
            run(query)
    with pytest.raises(lockstep.Refused, match="CAST one of them"):  # DuckDB would put it in quotes.
        run("SELECT j FROM t UNION ALL SELECT d FROM t")


def test_ordered_categories_can_be_filled_and_united():
    rows = in_order("low", "mid", "high")
    pq.write_table(rows.append_column("s", pa.StructArray.from_arrays([rows["c"].chunk(0)], ["m"])), "t.parquet")
    as_in_duckdb("SELECT coalesce(c, 'mid'), nullif(c, 'low'), CASE WHEN c = 'mid' THEN 'low' ELSE c END FROM t")
    as_in_duckdb("SELECT * FROM t UNION ALL SELECT * FROM t")
    as_in_duckdb("SELECT DISTINCT c, s FROM t")
    assert answer("SELECT coalesce(c, 'mid') FROM t ORDER BY 1") == ["low", "mid", "high"]


def test_enums_with_different_categories_have_no_order_together():
    for name, order in {"t": ["low", "mid", "high"], "u": ["high", "mid"], "a": ["a", "b"], "b": ["b", "c"]}.items():
        pl.DataFrame({"k": 1, "c": pl.Series(order, dtype=pl.Enum(order))}).write_parquet(f"{name}.parquet")
    for rows in "SELECT c FROM t UNION ALL SELECT c FROM u", "SELECT coalesce(t.c, u.c) AS c FROM t JOIN u USING (k)":
        with pytest.raises(lockstep.Refused, match="ordered categories"):
            run(f"SELECT max(c) FROM ({rows})", "tu")
        assert answer(f"SELECT max(c::VARCHAR) FROM ({rows})", "tu") == ["mid"]
        assert set(pl.read_parquet(run(f"SELECT c FROM ({rows}) WHERE c <> 'mid'", "tu"))["c"]) == {"low", "high"}
    assert answer("SELECT max(c) FROM (SELECT c FROM a UNION ALL SELECT c FROM b)", "ab") == ["c"]


def nights(*writers):
    """Makes t.parquet a directory, with a file from each of some functions."""
    Path("t.parquet").mkdir()
    for n, write in enumerate(writers):
        write(f"t.parquet/{n}.parquet")


def enum_of(*order):
    return pl.DataFrame({"c": pl.Series(order, dtype=pl.Enum(order))}).with_columns(s=pl.struct("c")).write_parquet


@pytest.mark.parametrize("step", [1, -1])
def test_files_of_an_enum_that_has_grown_are_one_table_in_its_order(step):
    nights(*[enum_of("low", "high"), enum_of("low", "mid", "high"), enum_of("low", "mid", "high", "full")][::step])
    assert answer("SELECT DISTINCT c FROM t ORDER BY c") == ["low", "mid", "high", "full"]
    rows, grown = pl.read_parquet(run("SELECT * FROM t")), pl.Enum(["low", "mid", "high", "full"])
    assert dict(rows.schema) == {"c": grown, "s": pl.Struct({"c": grown})}
    assert sorted(rows["c"]) == sorted(["low", "high"] * 3 + ["mid", "mid", "full"])


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    "other", [enum_of("odd", "low"), pl.DataFrame({"c": ["odd", "low"]}).write_parquet], ids=["enum", "text"]
)
def test_files_whose_enums_disagree_are_text_with_no_order(other, step):
    nights(*[enum_of("low", "high"), other][::step], enum_of("low", "high"))
    rows = pl.read_parquet(run("SELECT c FROM t WHERE c <> 'high'"))
    assert rows["c"].dtype == pl.String
    assert sorted(rows["c"]) == ["low", "low", "low", "odd"]
    assert answer("SELECT max(c::VARCHAR) FROM t") == ["odd"]
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        run("SELECT max(c) FROM t")


@pytest.mark.parametrize(
    "zones", [("Asia/Tokyo", None), (None, "Asia/Tokyo"), ("Asia/Tokyo", "Europe/Paris", "Asia/Tokyo")], ids=str
)
def test_files_that_show_instants_in_different_zones_are_one_table_in_utc(zones):
    noon = pd.Timestamp("2024-03-09 12:00", tz="UTC").as_unit("us")
    bare = duckdb.sql(f"SELECT TIMESTAMPTZ '{noon}' AS seen").write_parquet
    nights(*[pd.DataFrame({"seen": [noon.tz_convert(zone)]}).to_parquet if zone else bare for zone in zones])
    files = run("SELECT seen FROM t")
    assert {pq.read_schema(file).field("seen").type.tz for file in files} == {"UTC"}
    seen = pd.concat(map(pd.read_parquet, files))["seen"]
    assert str(seen.dt.tz) == "UTC"
    assert list(seen) == [noon] * len(zones)


def test_pandas_is_told_no_arrow_dtype_that_it_cannot_parse():
    values = {"k": [1], "l": [["A"]], "s": [{"m": 1}], "f": pa.array([b"ab"], pa.binary(2)), "j": pa.array(["1"], pa.json_())}
    pa.table(values).to_pandas(types_mapper=pd.ArrowDtype).to_parquet("t.parquet")
    for query in "SELECT * FROM t", "SELECT DISTINCT * FROM t", "SELECT * FROM t UNION ALL SELECT * FROM t":
        row = pd.read_parquet(run(query)).iloc[0]
        assert (list(row.l), row.s, row.f, row.j) == (["A"], {"m": 1}, b"ab", "1")


def test_integers_that_replaced_another_column_stay_exact_in_pandas():
    old = {"f": 0.5, "t": pd.Timestamp(0), "z": pd.Timestamp(0, tz="Asia/Tokyo"), "d": pd.Timedelta(0)}
    stale = pa.table(pd.DataFrame({"k": [1], **old})).schema.metadata
    pq.write_table(pa.table({"k": [1], **dict.fromkeys(old, [2**60 + 1])}, metadata=stale), "u.parquet")
    pq.write_table(pa.table({"k": [1, 2]}), "t.parquet")
    frame = pd.read_parquet(run("SELECT * FROM t LEFT JOIN u USING (k)", "tu"))
    assert [int(frame[name].max()) for name in old] == [2**60 + 1] * len(old)


def test_ordered_categories_keep_their_order_beside_a_table_with_no_rows():
    pq.write_table(in_order("low", "mid", "high"), "t.parquet")
    in_order("low", "mid", "high").to_pandas().head(0).to_parquet("u.parquet")
    assert answer("SELECT max(c) FROM (SELECT c FROM t UNION ALL SELECT c FROM u)", "tu") == ["high"]
    assert answer("SELECT max(t.c) FROM t LEFT JOIN u USING (k) WHERE t.c > u.c OR u.c IS NULL", "tu") == ["high"]


def test_filling_does_not_make_text_of_categories_with_no_one_order():
    pq.write_table(in_order("low", "mid", "high"), "t.parquet")
    pq.write_table(in_order("low", "mid", "high", "extreme"), "u.parquet")
    filled = "SELECT coalesce(c, 'low') AS c FROM (SELECT c FROM t UNION ALL SELECT c FROM u)"
    assert set(answer(filled, "tu")) == {"low", "mid", "high", "extreme"}
    with pytest.raises(lockstep.Refused, match="categor"):
        run(f"SELECT max(c) FROM ({filled})", "tu")


@pytest.mark.parametrize("reader", ["answer", "step"])
@pytest.mark.parametrize("int96", [False, True])
def test_python_gets_old_legacy_values_as_spark_reads_them(reader, int96):
    meant = [datetime.datetime(1000, 3, 1, 12, tzinfo=datetime.UTC), datetime.datetime(2027, 1, 8, tzinfo=datetime.UTC), None]
    stored = [meant[0] + datetime.timedelta(6), *meant[1:]]
    table = pa.table({"k": [1, 2, 3], "ts": stored, "d": [[t and t.date()] for t in stored]})
    with pq.ParquetWriter("t.parquet", table.schema, store_schema=False, use_deprecated_int96_timestamps=int96) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.version": "2.4.8"})
    Path("program.py").write_text("# lockstep-input: t.parquet\ndef step(r): r.write(r.read('t.parquet').read_all())")
    if reader == "answer":
        got = lockstep.sql("FROM t", tables={"t": "t.parquet"}, workers=1).arrow()
    else:
        got = lockstep.run("program.py", out="out", workers=1).dataset().to_table()
    assert [t and t.replace(tzinfo=datetime.UTC) for t in got["ts"].to_pylist()] == meant
    assert got["d"].to_pylist() == [[t and t.date()] for t in meant]
    again = lockstep.sql("SELECT d[1]::TEXT AS d FROM t WHERE k = 1", tables={"t": got}, workers=1)
    assert again.arrow()["d"].to_pylist() == ["1000-03-01"]


@pytest.mark.parametrize("kind", ["date", "list", "timestamp", "int96"])
@pytest.mark.parametrize(("year", "zone"), [(1000, "UTC"), (1800, "UTC"), (1800, "Asia/Tokyo"), (1950, "Asia/Tokyo")])
def test_a_dataset_raises_only_for_legacy_values_that_it_would_shift(kind, year, zone):
    at = datetime.datetime(year, 3, 7, tzinfo=datetime.UTC)
    table = pa.table({"v": [None, {"date": at.date(), "list": [at.date()]}.get(kind, at)]})
    with pq.ParquetWriter("t.parquet", table.schema, store_schema=False, use_deprecated_int96_timestamps=kind == "int96") as w:
        w.write_table(table)
        w.add_key_value_metadata({"org.apache.spark.version": "2.4.8", "org.apache.spark.timeZone": zone})
    result = lockstep.sql("FROM t", tables={"t": "t.parquet"}, out="out", workers=1, no_namespaces=True)
    if year == 1000 or ((year, zone) == (1800, "Asia/Tokyo") and kind in ("timestamp", "int96")):
        with pytest.raises(lockstep.Error, match="'v' has old dates in Spark's LEGACY calendar"):
            result.dataset()
        assert lockstep.sql("FROM t", tables={"t": result.out}, workers=1, no_namespaces=True).arrow().num_rows == 2
    else:
        assert result.dataset().to_table()["v"].to_pylist() == pq.read_table("t.parquet")["v"].to_pylist()


def test_an_enum_of_polars_1_16_has_the_order_of_its_dictionary():
    levels = pa.DictionaryArray.from_arrays(pa.array([0, 2, 1], pa.int32()), ["low", "mid", "high"])
    schema = pa.schema([pa.field("e", levels.type, metadata={"POLARS.CATEGORICAL_TYPE": "ENUM"})])
    pq.write_table(pa.table([levels], schema=schema), "t.parquet")
    assert answer("SELECT e::TEXT FROM t WHERE e > 'low' ORDER BY t.e") == ["mid", "high"]


@pytest.mark.xfail(strict=True, raises=lockstep.Refused, reason="a known issue")
def test_an_enum_of_polars_1_16_is_passed_on():
    levels = pa.DictionaryArray.from_arrays(pa.array([0, 2, 1], pa.int32()), ["low", "mid", "high"])
    schema = pa.schema([pa.field("e", levels.type, metadata={"POLARS.CATEGORICAL_TYPE": "ENUM"})])
    pq.write_table(pa.table([levels], schema=schema), "t.parquet")
    assert lockstep.sql("FROM t", tables={"t": "t.parquet"}, out="out", workers=1).rows == 3


@pytest.mark.parametrize("query", ["FROM t", "SELECT e, count(*) AS n FROM t GROUP BY e ORDER BY n"])
def test_an_enum_whose_values_do_not_repeat_has_its_dictionary_too(query):
    genes = [f"gene{n}" for n in range(60_000)]
    pl.DataFrame({"e": pl.Series(genes[::-1], dtype=pl.Enum(genes))}).write_parquet("t.parquet")
    files = lockstep.sql(query, tables={"t": "t.parquet"}, out="out", workers=2, no_namespaces=True).files()
    assert {chunk.dictionary.to_pylist() == genes for file in files for chunk in pq.read_table(file)["e"].chunks} == {True}


def test_an_enums_dictionary_has_its_order_and_its_bounds_only_what_is_there():
    """Polars before 1.32 takes the dictionary for the enum."""
    kind = pl.Enum(["zero", "low", "mid", "high", "all"])
    rows = {"k": [1, 2, 3], "s": [{"a": 1, "e": "mid"}] * 3, "e": ["high", None, "low"]}
    pl.DataFrame(rows, schema_overrides={"e": kind, "s": pl.Struct({"a": pl.Int8, "e": kind})}).write_parquet("t.parquet")
    (file,) = lockstep.sql("FROM t ORDER BY k DESC", tables={"t": "t.parquet"}, out="out", workers=1).files()
    got, bounds = pq.read_table(file).combine_chunks(), pq.read_metadata(file).row_group(0).column(3).statistics
    for column in got["e"].chunk(0), got["s"].chunk(0).field("e"):
        assert column.dictionary.to_pylist() == kind.categories.to_list()
    assert (got["e"].to_pylist(), bounds.min, bounds.max) == (["low", None, "high"], "high", "low")
