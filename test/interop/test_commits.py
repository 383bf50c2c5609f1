"""Spark reads a table that Lockstep has committed to as the table's own library does.

The jars of Delta and Iceberg are each for one version of Spark, so this file has a target of its own: `make interop-commits`."""

import os
import pathlib
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

if "TABLE_JARS" not in os.environ:
    pytest.skip("TABLE_JARS is not set", allow_module_level=True)
sys.path.append(str(pathlib.Path(__file__).parents[2] / "python" / "tests"))

import lockstep
from lakes import Delta, Iceberg, by_k, every_type
from pyspark.sql import SparkSession


@pytest.fixture(scope="module")
def spark(tmp_path_factory):
    settings = {
        "spark.driver.extraClassPath": os.environ["TABLE_JARS"] + "/*",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.sql.warehouse.dir": str(tmp_path_factory.mktemp("warehouse")),
        "spark.sql.session.timeZone": "Asia/Tokyo",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": "2",
        "spark.databricks.delta.retentionDurationCheck.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.sources.parallelPartitionDiscovery.parallelism": "2",
    }
    with SparkSession.builder.master("local[2]").config(map=settings).getOrCreate() as session:
        yield session


@pytest.fixture
def write(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def write(rows, out, **keywords):
        pq.write_table(rows, "rows.parquet")
        lockstep.sql("SELECT * FROM t", tables={"t": "rows.parquet"}, out=out, workers=2, no_namespaces=True, **keywords)

    return write


IDENTITIES = [[], ["text", "flag", "day", "wider"], ["naive", "zoned", "price"]]


@pytest.mark.parametrize(
    ("lake", "by"),
    [(lake, by) for lake in (Delta(), Iceberg()) for by in IDENTITIES]
    + [(Iceberg(), ["month:day", "hour:zoned", "day:naive", "bucket[100]:text", "bucket[100]:price", "truncate[10]:wider"])],
)
def test_spark_reads_every_type(spark, write, lake, by):
    ours, theirs = every_type()
    table = lake.create(theirs.schema, by)
    write(ours, table, txn="1")
    write(ours[:2], table, txn="2", mode="overwrite")
    write(ours[2:], table, txn="3")
    if by:
        write(ours, table, txn="4", mode="replace-partitions")
    if isinstance(lake, Delta):
        frame = spark.read.format("delta").load(os.path.abspath("delta"))
    else:
        frame = spark.read.format("iceberg").load(table.metadata_location)
    assert by_k(frame.toArrow()) == by_k(lake.read()) == by_k(theirs)
    for where in (
        "day = '2027-01-08'",
        "price = 999.99",
        "debt > 0",
        "real > 5",
        "text = 'NULL'",
        "wider = 4294967295",
        "naive = TIMESTAMP_NTZ '2027-01-08 01:02:03.004'",
        "zoned = TIMESTAMP '2027-01-08 01:02:03.004Z'",
    ):
        assert [row.k for row in frame.where(where).select("k").collect()] == [2], where


def test_a_txn_outlasts_sparks_checkpoint_and_not_its_restore(spark, write):
    name, rows = f"delta.`{os.path.abspath('delta')}`", pa.table({"k": [1]})
    settings = "delta.setTransactionRetentionDuration = 'interval 1 millisecond', delta.checkpointInterval = 1"
    spark.sql(f"CREATE TABLE {name} (k BIGINT) USING delta TBLPROPERTIES ({settings})")
    for _ in range(2):
        write(rows, "delta", txn="1")
        spark.sql(f"INSERT INTO {name} VALUES (0)")
        spark.sql(f"OPTIMIZE {name}")
    assert sorted(row.k for row in spark.table(name).collect()) == [0, 0, 1]
    spark.sql(f"RESTORE TABLE {name} TO VERSION AS OF 0")
    with pytest.raises(lockstep.Refused, match="rolled back"):
        write(rows, "delta", txn="1")


@pytest.mark.parametrize("mapping", ["none", "name", "id"])
def test_a_delta_table_that_spark_writes_and_vacuums(spark, write, mapping):
    name = f"delta.`{os.path.abspath('delta')}`"
    spark.sql(
        f"CREATE TABLE {name} (k BIGINT NOT NULL, night STRING) USING delta PARTITIONED BY (night) "
        f"TBLPROPERTIES (delta.columnMapping.mode = '{mapping}', delta.enableDeletionVectors = true)"
    )
    nights = ["a b+:%,(1)", "plain"]
    spark.sql(
        f"INSERT INTO {name} SELECT /*+ COALESCE(1) */ * FROM VALUES (0, '{nights[0]}'), (1, 'plain'), (2, 'plain'), (3, 'kept')"
    )
    spark.sql(f"DELETE FROM {name} WHERE k = 1")
    write(pa.table({"k": [4], "night": nights[:1]}), "delta", mode="replace-partitions", txn="1")
    write(pa.table({"k": [5], "night": nights[1:]}), "delta", mode="replace-partitions", txn="2")
    assert sorted(row.k for row in spark.table(name).collect()) == sorted(Delta().read()["k"].to_pylist()) == [3, 4, 5]
    spark.sql(f"DELETE FROM {name} WHERE night = '{nights[0]}'")
    spark.sql(f"VACUUM {name} RETAIN 0 HOURS")
    assert sorted(row.k for row in spark.table(name).collect()) == sorted(Delta().read()["k"].to_pylist()) == [3, 5]
    spark.sql(f"INSERT INTO {name} SELECT /*+ COALESCE(1) */ * FROM VALUES (6, '{nights[0]}'), (7, '{nights[0]}')")
    spark.sql(f"DELETE FROM {name} WHERE k = 6")
    write(pa.table({"k": [8], "night": nights[1:]}), "delta", mode="overwrite")
    assert [row.k for row in spark.table(name).collect()] == Delta().read()["k"].to_pylist() == [8]
    spark.sql(f"INSERT INTO {name} VALUES (9, 'é')")
    for mode in "overwrite", "replace-partitions":
        with pytest.raises(lockstep.Refused, match="cannot remove"):
            write(pa.table({"k": [10], "night": ["é"]}), "delta", mode=mode)
