"""What a commit to a Delta or an Iceberg table holds, and what is refused."""

import glob
import json
import os
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from lakes import Delta, Iceberg, by_k, every_type
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import EqualTo

import lockstep

both = pytest.mark.parametrize("lake", [Delta(), Iceberg()], ids=["delta", "iceberg"])
NIGHTS = pa.table({"k": [0, 1, 2, 3], "night": ["a b+é:%", "a b+é:%", None, "c"], "lane": [1, 2, 1, 2]})


def write(rows, out, query="SELECT * FROM rows", parquet=None, **keywords):
    pq.write_table(rows, "rows.parquet", **parquet or {})
    return lockstep.sql(query, tables={"rows": "rows.parquet"}, out=out, workers=2, no_namespaces=True, **keywords)


def no_job_began():
    return not glob.glob("**/lockstep-*", recursive=True)


@both
@pytest.mark.parametrize("by", [[], ["text", "flag", "day", "wider"], ["naive", "zoned", "price"]])
def test_rows_get_the_types_and_the_partitions_of_the_table(lake, by, keys):
    ours, theirs = every_type()
    pq.write_table(ours, "rows.parquet")
    table = lake.create(theirs.schema, by)
    assert "estimate" in lockstep.dry_run("rows.parquet", keys, on="k", out=table, txn="1").lower() and no_job_began()
    result = lockstep.join("rows.parquet", keys, on="k", out=table, mode="append", txn="1", workers=2)
    assert (result.rows, lake.commits()) == (3, 1)
    assert by_k(result.dataset().to_table()) == by_k(theirs)
    assert by_k(lake.read()) == by_k(theirs)
    for where in "day > '2000-01-01'", "price > 999.980", "text = 'NULL'", "naive >= '2027-01-08T01:02:03.004'", "wider > 5":
        assert lake.read(where)["k"].to_pylist() == [2], where


@pytest.mark.parametrize(
    "by",
    [
        ["year:day", "month:naive", "day:zoned", "truncate[13]:text", "truncate[10]:wider", "truncate[50]:price"],
        ["month:day", "hour:naive", "year:zoned", "void:k"],
        [f"bucket[1000]:{column}" for column in ("k", "wider", "text", "bytes", "day", "zoned", "price", "debt")],
    ],
)
def test_transforms_are_those_of_pyiceberg(by):
    ours, theirs = every_type()
    table = Iceberg().create(theirs.schema, by)
    write(ours, table)
    assert by_k(table.scan().to_arrow()) == by_k(theirs)
    for task in table.scan().plan_files():
        for row in pq.ParquetFile(task.file.file_path.removeprefix("file://")).read().to_pylist():
            for at, field in enumerate(table.spec().fields):
                source = table.schema().find_field(field.source_id)
                assert task.file.partition[at] == field.transform.transform(source.field_type)(row[source.name]), field


@pytest.mark.parametrize("value", [-(2**63) + 8, "\ud7ff" * 17], ids=["least that has a partition", "text"])
def test_iceberg_finds_extreme_values(value):
    rows = pa.table({"v": [value]})
    write(rows, Iceberg().create(rows.schema, ["truncate[10]:v"]))
    assert len(Iceberg().read(EqualTo("v", value))) == 1


@pytest.mark.parametrize(
    ("kind", "least"), [(pa.int64(), -(2**63) + 7), (pa.int32(), -(2**31)), (pa.decimal128(5, 2), Decimal("-999.91"))]
)
def test_a_value_that_truncate_would_take_out_of_its_type_commits_nothing(kind, least):
    rows = pa.table({"v": pa.array([least], kind)})
    with pytest.raises(lockstep.Failed, match='"v" has a value so small'):
        write(rows, Iceberg().create(rows.schema, ["truncate[10]:v"]))
    assert Iceberg().commits() == 0


@both
def test_a_partition_column_that_the_result_lacks_is_null(lake):
    write(NIGHTS, lake.create(NIGHTS.schema, ["night", "lane"]), "SELECT k FROM rows")
    assert by_k(lake.read()) == [{"k": k, "night": None, "lane": None} for k in range(4)]


@both
def test_a_partition_may_be_a_long_text(lake):
    rows = pa.table({"k": range(3), "night": ["é" * 93, "é" * 120, "x" * 250]})
    write(rows, lake.create(rows.schema, ["night"]))
    assert by_k(lake.read()) == by_k(rows)


@pytest.mark.parametrize("version", ["1", "2"])
def test_iceberg_after_its_partition_column_was_dropped(version):
    table = Iceberg().create(NIGHTS.schema, ["night", "lane"], **{"format-version": version})
    table.append(NIGHTS)
    table.update_spec().remove_field("lane").commit()
    table.update_schema().delete_column("lane").commit()
    for mode, left in ("append", [0, 0, 1, 2, 3]), ("overwrite", [0]):
        write(NIGHTS[:1].drop_columns("lane"), table, mode=mode)
        assert sorted(Iceberg().read()["k"].to_pylist()) == left


def test_icebergs_names_with_dots(keys):
    rows = pa.table({"k": [1, 2], "a.b": [3, 4], "s": [{"c.d": [{"e.f": "x"}]}, {"c.d": []}]})
    result = write(rows, Iceberg().create(rows.schema))
    assert by_k(Iceberg().read(EqualTo("a.b", 3))) == by_k(rows[:1])
    joined = lockstep.join(result.dataset(), keys, on="k", out="out", workers=1, no_namespaces=True)
    assert by_k(result.dataset().to_table()) == by_k(joined.dataset().to_table()) == by_k(rows)


@both
def test_a_commits_files_are_an_input_without_an_invented_column(lake, keys):
    write(NIGHTS, lake.create(NIGHTS.schema, ["lane"]))
    files, job = lake.files("lane = 2"), {"on": "k", "out": "out", "workers": 1, "no_namespaces": True}
    os.remove(lake.files("lane = 1")[0])  # as a vacuum would
    if isinstance(lake, Delta):
        with pytest.raises(lockstep.Refused, match="only in its Delta table's log"):
            lockstep.join(files, keys, **job)
        assert lockstep.join(files, keys, left_columns=["k"], **job).rows == 2
    else:
        assert by_k(lockstep.join(files, keys, **job).dataset().to_table()) == by_k(NIGHTS.take([1, 3]))
        lockstep.verify(files, keys, on="k", out="out")


@both
def test_a_table_is_read_and_verified_after_a_vacuum(lake, joins_as):
    table = lake.create(NIGHTS.schema, ["lane"])
    written = write(NIGHTS, table).files()
    table.delete("lane = 1")
    for file in set(written) - set(lake.files()):
        os.remove(file)
    joins_as(table, NIGHTS.take([1, 3]))


def test_a_directory_of_icebergs_files_is_no_table(refuses):
    write(NIGHTS, Iceberg().create(NIGHTS.schema, **{"write.data.path": os.path.abspath("apart")}))
    for name in "apart", "apart/*/*.parquet", *glob.glob("apart/*"):
        refuses(name, "a Delta or an Iceberg table")


def test_polars_reads_deltas_partitions_on_s3(start_s3):
    options = {"AWS_ENDPOINT_URL": start_s3(), "AWS_ALLOW_HTTP": "true"}
    rows = pa.table({"k": range(3), "night": ["whole blood", "Zürich", "<`}>%"]})
    table = DeltaTable.create("s3://test/delta", rows.schema, partition_by=["night"], storage_options=options)
    write(rows, table)
    with pytest.raises(lockstep.Refused, match="too long"):
        write(pa.table({"night": ["é" * 120]}), table)
    assert by_k(pl.read_delta("s3://test/delta", storage_options=options).to_arrow()) == by_k(rows)


@both
def test_modes(lake):
    lake.create(NIGHTS.schema, ["night", "lane"])
    lake.append(NIGHTS)
    table = lake.load()
    later = "SELECT k + {} AS K, night, lane FROM rows WHERE k IN ({})"
    for commits, (mode, query, left) in enumerate(
        [
            ("replace-partitions", later.format(10, "0, 3"), [1, 2, 10, 13]),
            ("replace-partitions", later.format(20, "0, 2"), [1, 13, 20, 22]),
            ("replace-partitions", later.format(0, "9"), [1, 13, 20, 22]),
            ("append", later.format(30, "1"), [1, 13, 20, 22, 31]),
            ("overwrite", later.format(40, "3"), [43]),
            ("overwrite", later.format(0, "9"), []),
        ],
        start=2,
    ):
        write(NIGHTS, table, query, mode=mode, txn=str(commits))
        assert (sorted(lake.read()["k"].to_pylist()), lake.commits()) == (left, commits)


def test_deltas_null_partition_is_replaced_however_the_log_spells_it():
    lake = Delta()
    lake.create(NIGHTS.schema, ["night"])
    lake.append(NIGHTS.set_column(1, "night", [["", None, "", "c"]]))
    write(NIGHTS[2:3], "delta", mode="replace-partitions")
    assert by_k(lake.read()) == by_k(NIGHTS[2:])


@both
@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_a_table_without_partitions_is_replaced_whole(lake, mode):
    table = lake.create(NIGHTS.schema)
    for rows in NIGHTS, NIGHTS[:1]:
        write(rows, table, mode=mode)
        assert by_k(lake.read()) == by_k(rows)


@both
def test_statistics_rule_out_files_and_never_a_row(lake):
    rows = pa.table({"k": range(40_000), "x": [1.0] * 39_998 + [float("nan"), 9.0], "s": ["a"] * 39_998 + ["z" * 2000, "m"]})
    write(rows, lake.create(rows.schema), parquet={"row_group_size": 5000})
    assert lake.files("k > 39998") and not lake.files("k > 39999") and not lake.files("k IS NULL")
    for where in "x = 9.0", "s = 'm'":
        assert lake.read(where)["k"].to_pylist() == [39_999]
    if isinstance(lake, Delta):  # Its other reader uses them in its own way.
        assert lake.load().to_pyarrow_dataset().to_table(filter=pc.field("x") == 9)["k"].to_pylist() == [39_999]


def write_as_spark_in_tokyo():
    """Makes a table whose partition is midnight there, on the first of January 1970."""
    rows = pa.table({"k": [1], "t": pa.array([0], pa.timestamp("us", "UTC"))})
    Delta().create(rows.schema, ["t"])
    Delta().append(rows)
    log = Path("delta/_delta_log/00000000000000000001.json")
    log.write_text(log.read_text().replace("T00:00:00.000000Z", " 00:00:00"))
    return rows


@pytest.mark.parametrize("mode", ["replace-partitions", "overwrite"])
def test_a_partition_that_spark_reads_in_its_own_zone_keeps_its_spelling(mode):
    rows = write_as_spark_in_tokyo()
    for table in in_utc(), rows:
        lockstep.sql("SELECT * FROM t", tables={"t": table}, out=in_utc(), mode=mode, workers=1, no_namespaces=True)
        assert by_k(Delta().read()) == by_k(rows)
    logs = (Path(f"delta/_delta_log/{version:020}.json").read_text().splitlines() for version in (1, 2, 3))
    spelled = [line["add"]["partitionValues"]["t"] for log in logs for line in map(json.loads, log) if "add" in line]
    assert spelled == ["1970-01-01 00:00:00", "1970-01-01 00:00:00", "1970-01-01T00:00:00.000000Z"]


@pytest.mark.parametrize("mode", ["replace-partitions", "overwrite"])
def test_a_partition_with_and_without_a_zone_is_not_merged(mode):
    rows, how = write_as_spark_in_tokyo(), {"out": in_utc(), "workers": 1, "no_namespaces": True}
    later = pa.table({"k": [2], "t": [10**6]}, rows.schema)
    lockstep.sql("SELECT * FROM t", tables={"t": pa.concat_tables([rows, later])}, mode="append", **how)
    with pytest.raises(lockstep.Refused, match="both with and without a zone"):
        lockstep.sql("SELECT * FROM t", tables={"t": in_utc()}, mode=mode, **how)
    assert Delta().version() == 2
    assert lockstep.sql("SELECT * FROM t WHERE k = 2", tables={"t": in_utc()}, mode=mode, **how).rows == 1


def in_utc():
    return DeltaTable("delta", storage_options={"lockstep.partition_zone": "UTC"})


def test_a_partition_that_the_log_spells_without_a_zone_is_refused_until_the_zone_is_given():
    write_as_spark_in_tokyo()
    query = "SELECT * FROM d WHERE t = TIMESTAMPTZ '1970-01-01 00:00:00+00'"
    with pytest.raises(lockstep.Refused, match="does not say in which time zone"):
        lockstep.sql(query, tables={"d": "delta"}, out="out", workers=1, no_namespaces=True)
    with pytest.raises(lockstep.Refused, match="does not say in which time zone"):
        lockstep.sql("FROM t", tables={"t": Delta().read()}, out="delta", mode="replace-partitions", workers=1)
    found = lockstep.sql(query, tables={"d": in_utc()}, out="out", workers=1, no_namespaces=True).dataset().to_table()
    assert len(found) == 1 and by_k(found) == by_k(Delta().read())


def test_delta_with_column_mapping():
    lake = Delta()
    lake.create(NIGHTS.schema, ["night"], **{"delta.columnMapping.mode": "name"})
    lake.append(NIGHTS)
    result = write(NIGHTS[1:], "delta", mode="replace-partitions")
    assert by_k(lake.read()) == by_k(NIGHTS[1:])
    with pytest.raises(lockstep.Error, match="read the table itself"):
        result.dataset()


@both
def test_a_commits_dataset_is_the_next_jobs_input(lake, keys):
    table = lake.create(NIGHTS.schema, ["night"], **{"delta.enableDeletionVectors": "true"})
    lake.append(NIGHTS)
    joined = lockstep.join(write(NIGHTS[1:], table).dataset(), keys, on="k", out="out", workers=1, no_namespaces=True)
    assert by_k(joined.dataset().to_table()) == by_k(NIGHTS[1:])


def test_iceberg_finds_the_columns_by_their_ids():
    lake = Iceberg()
    table = lake.create(NIGHTS.schema, **{"format-version": "1"})
    table.update_schema().delete_column("lane").commit()
    table.update_schema().union_by_name(NIGHTS.schema).commit()
    write(NIGHTS, table, txn="1")
    table.update_schema().rename_column("night", "the day").commit()
    assert by_k(write(NIGHTS, table, txn="1").dataset().to_table()) == by_k(NIGHTS)
    assert by_k(lake.read()) == by_k(NIGHTS.rename_columns({"night": "the day"}))


@both
def test_sparks_timestamps_and_sums_fit(lake):
    rows = pa.table({"t": [datetime(1969, 1, 1, 0, 0, 0, 1)] * 2, "k": [-1, -2]})
    query = "SELECT t, sum(k) AS k FROM rows GROUP BY t"
    write(rows, lake.create(rows.schema), parquet={"use_deprecated_int96_timestamps": True})
    write(rows, lake.load(), query)
    assert by_k(lake.read()) == [{"t": rows["t"][0].as_py(), "k": k} for k in (-3, -2, -1)]


@both
def test_what_cannot_fit_is_refused_before_the_job(lake):
    schema = pa.schema([pa.field("k", pa.int64(), nullable=False), ("night", pa.string()), ("t", pa.timestamp("us", "UTC"))])
    table = lake.create(schema, ["night"])
    for columns, keywords, reason in [
        ("*", {}, 'no column "lane"'),
        ("night", {}, '"k" is NOT NULL'),
        ("k / 2 AS k, night", {}, '"k" is long in the table'),
        ("k, night, TIMESTAMP '2027-01-08 00:00:00' AS t", {}, "with a zone"),
        ("k, night", {"partition_by": "k"}, "its own partitions"),
        ("k, night", {"overwrite": True}, 'mode="overwrite"'),
        ("k, night", {"mode": "merge"}, "no mode"),
        ("k, night", {"txn": ""}, "a txn is"),
    ]:
        with pytest.raises(lockstep.Refused, match=reason):
            write(NIGHTS, table, f"SELECT {columns} FROM rows", **keywords)
    with pytest.raises(lockstep.Refused, match="table that exists"):
        write(NIGHTS, "directory", mode="append")
    assert no_job_began() and lake.commits() == 0


@both
@pytest.mark.parametrize(
    ("field", "bad", "good", "reason"),
    [
        (pa.field("v", pa.int64(), nullable=False), [1, None], [1], "NOT NULL"),
        (pa.field("v", pa.list_(pa.field("element", pa.int64(), nullable=False))), [[1, None]], [[1], [], None], "NOT NULL"),
        (pa.field("v", pa.int32()), [2**31], [-(2**31)], "too large"),
        (pa.field("v", pa.timestamp("us")), pa.array([1], pa.timestamp("ns")), [datetime(2027, 1, 8)], "too precise"),
    ],
)
def test_a_value_that_does_not_fit_commits_nothing_and_leaves_the_txn_free(lake, field, bad, good, reason):
    table = lake.create(pa.schema([field]))
    with pytest.raises(lockstep.Failed, match=reason):
        write(pa.table({"v": bad}), table, txn="night")
    assert lake.commits() == 0
    write(pa.table({"v": good}), table, txn="night")
    assert sorted(lake.read()["v"].to_pylist(), key=str) == sorted(good, key=str)


def test_deltas_rules_are_not_passed_over():
    table = Delta().create(NIGHTS.schema, ["night"], **{"delta.appendOnly": "true"})
    with pytest.raises(lockstep.Refused, match="only be appended"):
        write(NIGHTS, table, mode="overwrite")
    generated = pa.schema([("k", pa.int64()), pa.field("g", pa.int64(), metadata={"delta.generationExpression": "k + 1"})])
    with pytest.raises(lockstep.Refused, match="generated"):
        write(NIGHTS.select(["k"]), DeltaTable.create("generated", generated))
    checked = DeltaTable.create("checked", NIGHTS.schema)
    checked.alter.add_constraint({"positive": "k > 0"})
    with pytest.raises(lockstep.Refused, match="constraints"):
        write(NIGHTS, checked)
    assert no_job_began()
    with pytest.raises(lockstep.Refused, match="empty string"):
        write(NIGHTS, table, "SELECT k, '' AS night FROM rows")
    assert Delta().commits() == 0


@pytest.mark.parametrize("mode", ["overwrite", "replace-partitions"])
def test_a_file_that_deltalake_would_fail_to_remove(mode):
    Delta().create(NIGHTS.schema, ["night"])
    write(NIGHTS, "delta", mode="append")
    log = Path("delta/_delta_log/00000000000000000001.json")
    log.write_text(log.read_text().replace("p0=b", "p0=é"))  # Spark leaves such a letter as it is.
    with pytest.raises(lockstep.Refused, match="cannot remove"):
        write(NIGHTS, "delta", mode=mode)


@both
def test_no_later_job_removes_committed_files(lake):
    result = write(NIGHTS, lake.create(NIGHTS.schema), txn="night")
    for out in os.path.dirname(result.files()[0]), result.out:
        with pytest.raises(lockstep.Refused):
            write(NIGHTS[:1], out, overwrite=True)
    assert by_k(lake.read()) == by_k(NIGHTS)


def test_tables_on_s3(start_s3):
    server = start_s3()
    options = {"AWS_ENDPOINT_URL": server, "AWS_ENDPOINT_URL_S3": server, "AWS_ALLOW_HTTP": "true"}
    delta = DeltaTable.create("s3://test/delta", NIGHTS.schema, partition_by=["night"], storage_options=options)
    settings = {"s3.endpoint": server, "s3.region": "us-east-1"}
    catalog = SqlCatalog("lab", uri="sqlite:///catalog.db", warehouse="s3://test/iceberg", **settings)
    catalog.create_namespace("lab")
    iceberg = catalog.create_table("lab.t", NIGHTS.schema)
    iceberg.update_spec().add_identity("night").commit()
    for txn in "1", "2", "2":
        write(NIGHTS, iceberg, mode="replace-partitions", txn=txn)
        result = write(NIGHTS, delta, mode="replace-partitions", txn=txn)
    assert delta.version() == 2 and by_k(result.dataset().to_table()) == by_k(delta.to_pyarrow_dataset().to_table()) == by_k(
        NIGHTS
    )
    assert len(iceberg.snapshots()) == 2 and by_k(iceberg.scan().to_arrow()) == by_k(NIGHTS)
    start_s3()
    with pytest.raises(lockstep.Refused, match="usual AWS settings"):
        write(NIGHTS, delta)
