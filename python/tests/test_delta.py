"""A Delta table is joined as deltalake reads it, or refused."""

import datetime
import decimal
import json
import os
import pathlib
import struct
import subprocess
import sys
import uuid
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Field, QueryBuilder, write_deltalake
from deltalake.schema import ArrayType, PrimitiveType
from pyroaring import BitMap

import lockstep
from lockstep._formats import _delta
from lockstep._store import _files

ROWS = pa.table(
    {
        "batch": ["12", "12", "13", "13", None],
        "site": ["a b", "x/%41", "é\t=", "", None],
        "k": range(5),
        "ok": [True, False, None, True, True],
        "day": [datetime.date(2020, 1, 1)] * 5,
        "lane": pa.array([1, 2, 3, 4, -5], pa.int32()),
        "at": pa.array([datetime.datetime(2020, 1, 1)] * 5, pa.timestamp("us", "UTC")),
        "call": [{"depth": 1, "alleles": ["A"]}] * 5,
    }
)


def commit(*actions):
    """Adds to the log of the table t what deltalake cannot write."""
    log = pathlib.Path("t/_delta_log")
    (log / f"{len(list(log.glob('*.json'))):020}.json").write_text("\n".join(map(json.dumps, actions)))
    return DeltaTable("t")


def first_action(kind):
    lines = pathlib.Path(f"t/_delta_log/{0:020}.json").read_text().splitlines()
    return next(action[kind] for action in map(json.loads, lines) if kind in action)


def test_live_files_with_partition_values_of_their_own_types(joins_as):
    write_deltalake("a table", ROWS, partition_by=["batch", "site", "ok", "day", "lane"])
    table = DeltaTable("a table")
    table.delete("k = 2")
    joins_as(table, table.to_pyarrow_dataset().to_table())
    table.load_as_version(0)
    joins_as(table, table.to_pyarrow_dataset().to_table())


def test_columns_that_few_files_have_or_none(joins_as):
    write_deltalake("t", ROWS)
    later = pa.table({"k": [7], "call": [{"depth": 2, "alleles": ["C"], "phase": True}], "merged": ["yes"]})
    write_deltalake("t", later, mode="append", schema_mode="merge")
    table = DeltaTable("t")
    table.alter.add_columns(Field("added", PrimitiveType("double")))
    joins_as(table, table.to_pyarrow_dataset().to_table())
    table.alter.add_columns(Field("tags", ArrayType(PrimitiveType("string"))))
    joins_as(table, table.to_pyarrow_dataset().to_table())


def delete_rows(add, rows):
    """Gives a file a deletion vector, which is kept in the file that this returns."""
    data = struct.pack("<IQI", 1681511377, 1, 0) + BitMap(rows).serialize()
    path = pathlib.Path(f"t/deletion_vector_{uuid.uuid4()}.bin").absolute()
    path.write_bytes(struct.pack(">BI", 1, len(data)) + data + struct.pack(">I", zlib.crc32(data)))
    remove = {"path": add["path"], "dataChange": True, "deletionVector": add.get("deletionVector")}
    where = {"storageType": "p", "pathOrInlineDv": path.as_uri(), "offset": 1}
    add["deletionVector"] = where | {"sizeInBytes": len(data), "cardinality": len(rows)}
    commit({"remove": remove}, {"add": add})
    return path


def test_deletion_vectors_are_applied_as_of_the_loaded_version(joins_as, refuses, keys):
    rows = pa.table({"k": range(20), "site": ["a b/%41é"] * 20})
    write_deltalake("t", rows, partition_by=["site"], configuration={"delta.enableDeletionVectors": "true"})
    joins_as(DeltaTable("t"), rows)
    add = first_action("add")
    for deleted in [0, 7, 8], [0, 7, 8, 19], range(20):
        vector = delete_rows(add, deleted)
        with pytest.raises(lockstep.Refused, match="parquet was changed"):
            lockstep.join("t", keys, on="k", out="out", workers=2)
        joins_as("t", rows.filter([k not in deleted for k in range(20)]))
    gone = lockstep.join(DeltaTable("t", version=1), DeltaTable("t", version=2), on="k", how="anti", out="gone", workers=2)
    assert gone.dataset().to_table()["k"].to_pylist() == [19]
    vector.unlink()
    refuses("t", "cannot read the deletion vectors")


def read(table):
    return pa.table(QueryBuilder().register("t", table).execute("SELECT * FROM t").read_all())


def struct_of(*fields):
    """Each field is its name, type, id and physical name."""
    keys = "delta.columnMapping.id", "delta.columnMapping.physicalName"
    fields = [{"name": n, "type": t, "nullable": True, "metadata": dict(zip(keys, rest, strict=True))} for n, t, *rest in fields]
    return {"type": "struct", "fields": fields}


@pytest.mark.parametrize("mode", ["name", "id"])
def test_column_mapping(joins_as, mode):
    def field(name, t, number):
        return pa.field(name, t, metadata={"PARQUET:field_id": str(number)})

    call = pa.struct([field("x", pa.int32(), 5), field("y", pa.string(), 6)])
    schema = pa.schema([field("k", pa.int64(), 1), field("a", pa.int64(), 2), field("b", pa.string(), 3), field("c", call, 4)])
    rows = pa.table([[7, 8], [1, 2], ["dropped"] * 2, [{"x": 1, "y": "dropped"}, None]], schema)
    write_deltalake("t", rows.append_column("p", [["q"] * 2]), partition_by=["p"])
    add = first_action("add")
    pq.write_table(rows, f"t/{add['path']}")
    call = struct_of(("y", "string", 8, "y2"), ("depth", "long", 5, "x"))
    columns = [("site", "string", 9, "p"), ("a", "long", 1, "k"), ("k", "long", 2, "a"), ("b", "long", 7, "b2")]
    schema = json.dumps(struct_of(*columns, ("a call", call, 4, "c")))
    settings = {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "9"}
    table = commit(
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {
            "metaData": first_action("metaData")
            | {"schemaString": schema, "configuration": settings, "partitionColumns": ["site"]}
        },
        {"add": add | {"size": os.path.getsize(f"t/{add['path']}"), "stats": None}},
    )
    assert read(table).to_pylist()[0] == {"site": "q", "a": 7, "k": 1, "b": None, "a call": {"y": None, "depth": 1}}
    joins_as(table, read(table))


def test_partitions_of_any_type(joins_as, keys):
    values = {
        "at": pa.array([-1_500_000, None], pa.timestamp("us", "UTC")),
        "local": pa.array([1, 2], pa.timestamp("us")),
        "price": pa.array([decimal.Decimal("1.50"), decimal.Decimal("0.05")], pa.decimal128(5, 2)),
        "large": pa.array([decimal.Decimal(10**30), None], pa.decimal128(38, 0)),
        "quality": pa.array([0.1, float("inf")], pa.float32()),
        "score": [-1e-7, 2.5],
    }
    write_deltalake("t", pa.table({"k": [0, 1], **values}), partition_by=list(values))
    joins_as("t", read(DeltaTable("t")))
    flags = {"on": "k", "out": "some", "left_where": "price > 1 AND quality < 1 AND local < '1971-01-01' AND large > 5"}
    assert lockstep.join("t", keys, workers=2, **flags).rows == 1
    lockstep.verify("t", keys, **flags)


def test_a_partition_value_counts_whatever_the_file_holds(joins_as):
    write_deltalake("t", ROWS[:2], partition_by=["batch"])
    pq.write_table(ROWS[:2].set_column(0, "batch", [[1, 2]]), f"t/{first_action('add')['path']}")
    joins_as("t", ROWS[:2])


def test_a_table_with_no_files(joins_as, keys):
    DeltaTable.create("t", ROWS.schema, partition_by=["batch"])
    joins_as("t", ROWS[:0])
    padded = lockstep.join(keys, "t", on="k", how="full", out="full", workers=2).dataset().to_table()
    lockstep.verify(keys, "t", on="k", how="full", out="full")
    assert padded["call"].null_count == len(padded) == 100
    counted = lockstep.sql("SELECT count(*) AS n, max(lane) AS lane FROM t", tables={"t": "t"}, out="counted", workers=2)
    assert counted.dataset().to_table().to_pylist() == [{"n": 0, "lane": None}]


def test_on_s3(joins_as, start_s3):
    options = {"AWS_ENDPOINT_URL": start_s3(), "AWS_ALLOW_HTTP": "true"}
    write_deltalake("s3://test/t", ROWS, partition_by=["batch"], storage_options=options)
    joins_as(DeltaTable("s3a://test/t", storage_options=options), ROWS)
    joins_as("s3://test/t/", ROWS)
    joins_as("s3a://test/t", ROWS)


@pytest.mark.parametrize(
    "variable", ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "ENDPOINT", "ENDPOINT_URL", "endpoint"]
)
def test_the_log_is_not_read_from_a_server_that_the_command_ignores(start_s3, monkeypatch, variable):
    servers = []
    for versions in 1, 2:
        servers.append(start_s3())
        options = {"AWS_ENDPOINT_URL": servers[-1], "AWS_ALLOW_HTTP": "true"}
        for _ in range(versions):
            write_deltalake("s3://test/t", ROWS, mode="append", storage_options=options)
    mirror, amazon = servers
    monkeypatch.setattr(_files, "amazon", lambda _: amazon)
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3")
    for name, value in {variable: mirror, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true", "AWS_ALLOW_HTTP": "true"}.items():
        monkeypatch.setenv(name, value)
    assert _delta.load("s3://test/t").version() == 1


def test_an_ignored_variable_does_not_hide_the_credentials_file(start_s3, monkeypatch, tmp_path):
    amazon = start_s3()
    write_deltalake("s3://test/t", ROWS, storage_options={"AWS_ENDPOINT_URL": amazon, "AWS_ALLOW_HTTP": "true"})
    (tmp_path / "credentials").write_text("[default]\naws_access_key_id = lockstep\naws_secret_access_key = secret\n")
    settings = {
        "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "credentials"),
        "AWS_ENDPOINT_URL_S3": "http://127.0.0.1:1",
        "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true",
        "AWS_ALLOW_HTTP": "true",
        "AWS_METADATA_ENDPOINT": "http://127.0.0.1:1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_REGION": "us-east-1",
    }
    script = f"from lockstep._formats import _delta; from lockstep._store import _files; _files.amazon = lambda _: {amazon!r}; _delta.load('s3://test/t')"
    others = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    subprocess.run([sys.executable, "-c", script], env=others | settings, check=True)


def test_a_path_is_read_as_its_table(joins_as):
    write_deltalake("t", ROWS, partition_by=["batch"])
    DeltaTable("t").delete("k = 2")
    for path in "t", pathlib.Path("t"):
        joins_as(path, DeltaTable("t").to_pyarrow_dataset().to_table())


def test_a_table_that_has_changed_is_refused_in_one_sentence(keys):
    write_deltalake("t", ROWS, partition_by=["batch"])
    lockstep.join("t", keys, on="k", out="out", workers=2)
    write_deltalake("t", ROWS, mode="append")
    with pytest.raises(lockstep.Refused, match="parquet was added") as refusal:
        lockstep.join("t", keys, on="k", out="out", workers=2)
    assert not set(str(refusal.value)) & set('{["')
