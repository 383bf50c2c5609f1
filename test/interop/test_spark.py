import datetime

import duckdb
import fastparquet
import numpy as np
import pandas as pd
import polars
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from pyspark.sql import SparkSession
from readers import read_back
from test_passed_through import WRITERS, random_table

OLD = ["date'1000-01-01' AS day", "timestamp'1000-01-01 12:00:00' AS moment", "array(date'0001-01-01') AS days"]
LEGACY = {"datetimeRebaseModeInWrite": "LEGACY", "int96RebaseModeInWrite": "LEGACY"}


@pytest.fixture(scope="module")
def spark():
    builder = SparkSession.builder.master("local[2]").config("spark.driver.host", "127.0.0.1").config("spark.ui.enabled", False)
    with builder.config("spark.sql.shuffle.partitions", 2).getOrCreate() as session:
        yield session


def write(spark, path, columns, first=0, partitions=(), zone="UTC", **settings):
    """Appends four rows, under some of the settings spark.sql.parquet.*."""
    settings = {f"spark.sql.parquet.{name}": value for name, value in settings.items()} | {"spark.sql.session.timeZone": zone}
    for name, value in settings.items():
        spark.conf.set(name, value)
    spark.range(first, first + 4, numPartitions=2).selectExpr("id AS k", *columns).write.parquet(str(path), "append", list(partitions))
    for name in settings:
        spark.conf.unset(name)


def read(spark, path):
    return spark.read.option("mergeSchema", True).parquet(str(path))


def assert_same(spark, files, want, types=True):
    """Compares values as Spark prints them, since Python's types do not hold them all."""
    def printed(rows):
        return rows.orderBy("k").selectExpr(*(f"to_json(array(`{name}`))" for name in want.columns)).collect()

    got = spark.read.parquet(*files)
    assert printed(got) == printed(want) != []
    assert sorted(got.columns) == sorted(want.columns)
    assert not types or dict(got.dtypes) == dict(want.dtypes)


@pytest.mark.parametrize("settings", [{}, {"writeLegacyFormat": "true"}, {"outputTimestampType": "TIMESTAMP_MILLIS"}], ids=str)
def test_every_type_comes_back_from_either_side(spark, lockstep, table, keys, settings):
    write(spark, table, [
        "tinyint(id) AS tiny", "id / 7 AS ratio", "cast(id / 8 AS decimal(7, 3)) AS price", "timestamp'2020-01-01 01:02:03' AS moment",
        "timestamp_ntz'2020-01-01 01:02:03' AS local", "make_ym_interval(int(id), 1) AS months", "make_dt_interval(int(id), 1) AS wait",
        "array(interval 3 hour, null) AS waits", "map(id, named_struct('a', array(id))) AS nested", "parse_json('{\"a\": 1}') AS variant",
        "'Ab' COLLATE UTF8_LCASE AS collated", "binary('x') AS bytes"], **settings)
    assert_same(spark, lockstep.join(table, keys), read(spark, table))
    assert_same(spark, lockstep.join(keys, table), read(spark, table))


def test_partitions(spark, lockstep, table, keys):
    columns = ["array('a b+c', 'x/y=z:%41', null, '*')[id] AS site", "date'2020-02-28' + int(id) AS _day", "id - 2 AS lane"]
    write(spark, table, columns, partitions=["site", "_day", "lane"])
    assert_same(spark, lockstep.join(table, keys), read(spark, table), types=False)  # Spark takes the narrowest integer


def test_a_schema_that_evolved(spark, lockstep, table, keys):
    write(spark, table, ["named_struct('x', id) AS s", "array(named_struct('x', id), null) AS l"])
    write(spark, table, ["interval 2 day AS added", "array(named_struct('x', id, 'y', 'y')) AS l", "named_struct('x', id, 'y', id) AS s"], 4)
    assert_same(spark, lockstep.join(table, keys), read(spark, table))


@pytest.mark.parametrize("kind", ["INT96", "TIMESTAMP_MICROS"])
@pytest.mark.parametrize("zone", ["UTC", "America/Los_Angeles"])
def test_the_legacy_calendar(spark, lockstep, table, keys, kind, zone):
    write(spark, table, OLD, zone=zone, outputTimestampType=kind, **LEGACY)
    assert_same(spark, lockstep.join(table, keys), read(spark, table))
    assert_same(spark, lockstep.join(keys, table), read(spark, table))


def test_old_dates_in_two_calendars_are_refused(spark, lockstep, table, keys):
    write(spark, table / "legacy", OLD, **LEGACY)
    write(spark, table / "modern", OLD)
    lockstep.refuses(table, keys, "calendar")
    lockstep.refuses(table / "legacy", table / "modern", "calendar")


def test_old_timestamps_rebased_in_two_zones_are_refused(spark, lockstep, table, keys):
    for zone in ("Asia/Tokyo", "Europe/Paris"):
        write(spark, table, OLD, zone=zone, **LEGACY)
    lockstep.refuses(table, keys, "calendar")


def test_recent_dates_go_with_either_calendar(spark, lockstep, table):
    write(spark, table / "legacy", OLD, **LEGACY)
    write(spark, table / "modern", ["date'2020-01-01' AS recent"])
    want = read(spark, table / "modern").join(read(spark, table / "legacy"), "k")
    assert_same(spark, lockstep.join(table / "modern", table / "legacy"), want)


def test_intervals_and_plain_numbers_are_refused(spark, lockstep, table, keys):
    write(spark, table, ["interval 2 day AS x"])
    write(spark, table, ["id AS x"], 4)
    lockstep.refuses(table, keys, '"x"')


def test_a_key_that_ignores_case_is_not_compared_by_its_bytes(spark, lockstep, table):
    for text in ("a", "A"):
        spark.sql(f"SELECT '{text}' COLLATE UTF8_LCASE AS k").write.parquet(str(table / text.encode().hex()))
    lockstep.refuses(table / "61", table / "41", '"k"', "UTF8_LCASE")


def test_the_output_of_a_stream_is_refused(spark, lockstep, table, keys):
    write(spark, table / "source", [])
    stream = spark.readStream.schema("k long").parquet(str(table / "source")).writeStream
    stream.trigger(availableNow=True).start(str(table / "sink"), checkpointLocation=str(table / "state")).awaitTermination(60)
    lockstep.refuses(table / "sink", keys, "@FILE", "inputFiles")
    assert_same(spark, lockstep.join(lockstep.listed(read(spark, table / "sink").inputFiles()), keys), read(spark, table / "sink"))


def test_intervals_beside_a_table_of_pyarrow(spark, lockstep, table):
    write(spark, table / "spark", ["interval 2 day AS wait", "timestamp'2020-01-01 01:02:03' AS moment"])
    arrow = pa.table({"k": range(4), "small": pa.array([255] * 4, pa.uint8()), "large": pa.array([2**64 - 1] * 4, pa.uint64()),
                      "local": pa.array([1] * 4, pa.timestamp("ms")), "code": pa.array([b"ab"] * 4, pa.binary(2))})
    pq.write_table(arrow, table / "arrow.parquet")
    want = read(spark, table / "spark").join(read(spark, table / "arrow.parquet"), "k")
    assert_same(spark, lockstep.join(table / "spark", table / "arrow.parquet"), want)


def test_a_timestamp_key_of_spark_meets_one_of_pyarrow(spark, lockstep, table):
    write(spark, table / "spark", ["timestamp_seconds(id) AS at"])
    pq.write_table(pa.table({"at": pa.array([1000, 1001], pa.timestamp("ms", "Asia/Tokyo"))}), table / "arrow.parquet")
    assert_same(spark, lockstep.join(table / "spark", table / "arrow.parquet", on="at"), read(spark, table / "spark").where("k = 1"))


@pytest.mark.parametrize("flags", [(), ("--left-where", "k < 0")])
def test_all_readers_find_the_same_table_in_a_partitioned_output(lockstep, spark, table, keys, flags):
    words = ["chr1", "a b", "a/b=c", "100%", "é+ü", "x:y#?*", "NULL", None, "null", "a._COPYING_"]
    days = [datetime.date(2024, 2, 29), datetime.date(1969, 12, 31), None]
    rows = [{"k": k, "word": words[k % 10], "day": days[k % 3], "lane": [-1, 7, None, 2**40][k % 4]} for k in range(48)]
    pq.write_table(pa.Table.from_pylist(rows), table / "a.parquet")
    out, joined = lockstep.attempt(table, keys, "k", "--partition-by", "word,day,lane", *flags)
    assert joined.returncode == 0, joined.stderr
    # pyarrow takes dates in paths for strings, and cannot guess a type from NULLs alone.
    types = pa.schema({"word": pa.string(), "day": pa.date32(), "lane": pa.int64()})
    for found in (
        [row.asDict() for row in spark.read.parquet(out).collect()],
        duckdb.sql(f"FROM '{out}/**/*.parquet'").to_arrow_table().to_pylist(),
        polars.read_parquet(f"{out}/**/*.parquet", hive_partitioning=True).to_dicts(),
        pq.read_table(out, partitioning=pyarrow.dataset.partitioning(types, flavor="hive")).to_pylist(),
    ):
        assert sorted(found, key=lambda row: row["k"]) == ([] if flags else rows)


@pytest.mark.parametrize("writer", ["pyarrow", "duckdb", "polars"])
def test_it_reads_tables_of_other_writers_that_pass_through(spark, lockstep, table, keys, writer):
    WRITERS[writer](random_table(0), table / "a.parquet")
    got, want = spark.read.parquet(*lockstep.join(table, keys, how="left", flags=["--plan", "lookup", "--codec", "snappy"])), read(spark, table)
    assert got.count() == want.count() and got.exceptAll(want).isEmpty()


@pytest.mark.parametrize("how", ["inner", "left"])
def test_every_reader_reads_zstandard_pages_of_repeated_partners(spark, lockstep, table, how):
    dice, n, m = np.random.default_rng(0), 900_000, 500_000
    names = pd.Series(dice.integers(0, 1 << 60, m)).map("lab/{:x}".format)
    right = pd.DataFrame({"k": dice.permutation(m), "id": dice.integers(0, 1 << 62, m), "score": dice.random(m, np.float32), "name": names.mask(np.arange(m) % 11 == 0)})
    busy = dice.random(n) < 0.4
    left = pd.DataFrame({"k": np.where(busy, dice.integers(0, 3000, n), dice.integers(0, m + m // 10, n)), "row": np.arange(n)})
    left["call"] = pd.Series(dice.permutation(n)).map("missense_variant:{:07}".format)
    left.to_parquet(table / "left.parquet")
    right.to_parquet(table / "right.parquet")
    files = lockstep.join(table / "left.parquet", table / "right.parquet", how=how, flags=["--codec", "zstd", "--plan", "lookup"])
    group = pq.read_metadata(files[0]).row_group(0)
    assert not any(group.column(i).has_dictionary_page for i in range(2, group.num_columns))
    want = left.merge(right.astype({"id": "Int64"}), how=how).sort_values("row", ignore_index=True)
    by_spark = spark.read.parquet(*files).toArrow()
    frames = [rows.to_pandas(types_mapper={pa.int64(): pd.Int64Dtype()}.get) for rows in (read_back(files), by_spark)]
    for got in *frames, fastparquet.ParquetFile(files).to_pandas():
        pd.testing.assert_frame_equal(got.sort_values("row", ignore_index=True), want, check_dtype=False)
