import socket

import pytest

import lockstep
from lockstep import _storage


def test_a_store_that_is_down_does_not_refuse_a_job(monkeypatch):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{closed.getsockname()[1]}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        with pytest.raises(lockstep.Failed, match="cannot read the footer"):
            _storage.read_schemas(["s3://bucket/0.parquet"])


def test_a_file_that_is_not_there_refuses_a_job(tmp_path):
    with pytest.raises(lockstep.Refused, match="cannot read the footer"):
        _storage.read_schemas([str(tmp_path / "0.parquet")])
