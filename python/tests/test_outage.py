import socket
import sqlite3
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow.dataset
import pyarrow.fs
import pytest
from deltalake import write_deltalake
from lakes import Iceberg
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog

import lockstep
from lockstep._client import _inputs
from lockstep._formats import _dataset, _delta
from lockstep._store import _aws_settings, _files


@pytest.fixture
def store(monkeypatch):
    """A store that answers every request with its `status`, or for 0 drops the connection."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.server.status:
                self.send_error(self.server.status)

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("AWS_REGION", "us-east-1")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield server
        server.shutdown()


def test_a_store_that_is_down_does_not_refuse_a_job(monkeypatch):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{closed.getsockname()[1]}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        with pytest.raises(lockstep.Failed, match="cannot read the footer"):
            _files.read_schemas(["s3://bucket/0.parquet"])


def test_a_file_that_is_not_there_refuses_a_job(tmp_path):
    with pytest.raises(lockstep.Refused, match="cannot read the footer"):
        _files.read_schemas([str(tmp_path / "0.parquet")])


@pytest.mark.parametrize(("status", "verdict"), [(503, lockstep.Failed), (403, lockstep.Refused)])
def test_a_delta_table_is_refused_only_for_an_answer_that_will_last(store, status, verdict):
    store.status = status
    with pytest.raises(verdict, match="cannot load the Delta table"):
        _delta.load("s3://bucket/table")


def test_an_outage_does_not_say_that_an_output_is_no_table(store, keys):
    store.status = 503
    with pytest.raises(lockstep.Failed, match="cannot look for"):
        lockstep.join(keys, keys, on="k", out="s3://bucket/table", mode="append")


def test_an_outage_that_hides_a_delta_table_does_not_refuse_it(keys, monkeypatch):
    def during_the_outage(_, real=_inputs.is_delta):
        monkeypatch.setattr(_inputs, "is_delta", real)
        return False

    write_deltalake("delta", pyarrow.table({"k": [1]}))
    for call in (
        lambda: lockstep.join("delta", keys, on="k", out="out", workers=1),
        lambda: lockstep.sql("SELECT * FROM t", tables={"t": "delta"}, out="out", workers=1),
    ):
        monkeypatch.setattr(_inputs, "is_delta", during_the_outage)
        with pytest.raises(lockstep.Failed, match="an outage hid"):
            call()


@pytest.mark.parametrize(("status", "verdict"), [(503, lockstep.Failed), (408, lockstep.Failed), (403, lockstep.Refused)])
@pytest.mark.parametrize("look", [lambda file: _dataset._whole_file(file, pyarrow.schema([])), _dataset._check_same_store])
def test_a_dataset_is_refused_only_for_an_answer_that_will_last(store, status, verdict, look):
    store.status = status
    filesystem = pyarrow.fs.S3FileSystem(
        endpoint_override=_aws_settings.endpoint(), retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(1)
    )
    with pytest.raises(verdict, match="s3://bucket/0"):
        look(pyarrow.dataset.ParquetFileFormat().make_fragment("bucket/0.parquet", filesystem))


def test_a_region_that_cannot_be_asked_for_does_not_refuse_a_job(monkeypatch):
    def resolve(bucket):
        raise OSError(f"When resolving region for bucket '{bucket}': AWS Error NETWORK_CONNECTION")

    monkeypatch.setattr(_aws_settings, "endpoint", lambda: None)
    monkeypatch.setattr(pyarrow.fs, "resolve_s3_region", resolve)
    with pytest.raises(lockstep.Failed, match="cannot reach"):
        _files.read_schemas(["s3://bucket/0.parquet"])


@pytest.mark.parametrize("status", [0, 408, 429, 500, 503, 403, 404, 501])
def test_a_catalog_refuses_a_commit_only_by_an_answer_that_will_last(store, keys, monkeypatch, status):
    store.status, table = status, Iceberg().create(pyarrow.schema({"k": pyarrow.int64()}))
    monkeypatch.setattr(RestCatalog, "_fetch_config", lambda _: None)
    monkeypatch.setattr(RestCatalog, "_check_endpoint", lambda *_: None)
    monkeypatch.setattr(RestCatalog, "_namespace_separator", ".", raising=False)
    table.catalog = RestCatalog("rest", uri=f"http://127.0.0.1:{store.server_port}")
    with pytest.raises(lockstep.Refused if status in (403, 404, 501) else lockstep.Failed, match="cannot load"):
        lockstep.join(keys, keys, on="k", out=table)


def test_a_locked_catalog_does_not_refuse_a_commit(keys):
    table = Iceberg().create(pyarrow.schema({"k": pyarrow.int64()}))
    table.catalog = SqlCatalog("lab", uri="sqlite:///catalog.db?timeout=0")
    other = sqlite3.connect("catalog.db")
    other.execute("BEGIN EXCLUSIVE")
    with pytest.raises(lockstep.Failed, match="locked"):
        lockstep.join(keys, keys, on="k", out=table)
    other.close()
