import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

import pyarrow as pa
import pytest
from deltalake import write_deltalake

import lockstep

ROWS = pa.table({"k": [1, 2], "v": ["a", "b"]})
SMALL = {"on": "k", "out": "out", "workers": 2, "no_namespaces": True}


class Buckets(BaseHTTPRequestHandler):
    """Serves the working directory as any bucket, in eu-west-2. `open` takes no credentials, and `paid` wants payment."""

    def do_GET(self):
        url = urlsplit(self.path)
        bucket, _, key = unquote(url.path)[1:].partition("/")
        signature = self.headers.get("Authorization")
        if signature:
            self.server.signed.add(bucket)
        if signature and "/eu-west-2/" not in signature:
            self.reply(301, b"<Error><Code>PermanentRedirect</Code></Error>")
        elif bool(signature) == (bucket == "open") or (bucket == "paid") != ("x-amz-request-payer" in self.headers):
            self.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        elif not key:
            self.list(dict(parse_qsl(url.query)))
        elif not Path(key).is_file():
            self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif "Range" in self.headers:
            data, (first, last) = Path(key).read_bytes(), map(int, self.headers["Range"][6:].split("-"))
            self.reply(206, data[first : last + 1], ("Content-Range", f"bytes {first}-{last}/{len(data)}"))
        else:
            self.reply(200, Path(key).read_bytes())

    do_HEAD = do_GET

    def list(self, query):
        entries = "".join(
            f'<Contents><Key>{file}</Key><Size>{file.stat().st_size}</Size><ETag>"1"</ETag>'
            "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>"
            for file in sorted(Path().rglob("*.*"))
            if str(file).startswith(query.get("prefix", "")) and str(file) > query.get("start-after", "")
        )
        entries += f"<KeyCount>{entries.count('<Key>')}</KeyCount>"
        self.reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>".encode())

    def reply(self, status, body, *more):
        self.send_response(status)
        usual = {"ETag": '"1"', "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT", "x-amz-bucket-region": "eu-west-2"}
        for name, value in (*usual.items(), ("Content-Length", str(len(body))), *more):
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)


@pytest.fixture
def signed(monkeypatch):
    """The buckets that have got credentials. Each has a Delta table t."""
    write_deltalake("t", ROWS)
    with ThreadingHTTPServer(("127.0.0.1", 0), Buckets) as server:
        server.signed = set()
        threading.Thread(target=server.serve_forever).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("AWS_REGION", "us-east-1")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield server.signed
        server.shutdown()


@pytest.mark.parametrize("bucket", ["ours", "open", "paid"])
def test_a_delta_table_is_read_in_its_buckets_own_way(signed, keys, bucket):
    flags = {"unsigned_bucket": ["other", "open"], "requester_pays_bucket": "paid"}
    result = lockstep.join(f"s3://{bucket}/t", keys, **SMALL, **flags)
    lockstep.verify(f"s3://{bucket}/t", keys, on="k", out="out", **flags)
    assert lockstep.dry_run_sql("SELECT k FROM t", tables={"t": f"s3://{bucket}/t"}, out="none", **flags)
    assert result.dataset().to_table().sort_by("k").to_pylist() == ROWS.to_pylist()
    assert signed == {bucket} - {"open"}


@pytest.mark.parametrize("variable", ["LOCKSTEP_UNSIGNED_BUCKET=open", "LOCKSTEP_ENV_FILE=settings"])
def test_the_environment_keeps_credentials_from_a_bucket_too(signed, keys, monkeypatch, variable):
    Path("settings").write_text('export LOCKSTEP_UNSIGNED_BUCKET="other,open"\n')
    monkeypatch.setenv(*variable.split("="))
    assert lockstep.join("s3://open/t", keys, **SMALL).rows == 2
    assert not signed


def test_a_403_says_what_to_try(signed, keys):
    with pytest.raises(lockstep.Refused, match="unsigned-bucket open"):
        lockstep.join("s3://open/t", keys, **SMALL)


def test_a_delta_table_on_another_server_with_keys_in_the_credentials_file(signed):
    Path("credentials").write_text("[lab]\naws_access_key_id = key\naws_secret_access_key = secret\n")
    settings = {name: value for name, value in os.environ.items() if "ACCESS_KEY" not in name}
    settings |= {"AWS_SHARED_CREDENTIALS_FILE": "credentials", "AWS_METADATA_ENDPOINT": settings["AWS_ENDPOINT_URL_S3"]}
    script = "from lockstep._formats import _delta; assert _delta.exists('s3://ours/t')"
    subprocess.run([sys.executable, "-c", script], env=settings | {"AWS_PROFILE": "lab"}, check=True)


class Roles(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(
            b"<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>key</AccessKeyId>"
            b"<SecretAccessKey>secret</SecretAccessKey><SessionToken>t</SessionToken>"
            b"<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>"
        )


@pytest.mark.parametrize("profile", ["process", "role"])
def test_a_delta_table_on_another_server_with_keys_that_must_be_fetched(signed, profile):
    Path("keys.json").write_text('{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret"}')
    Path("config").write_text(
        "[profile process]\ncredential_process = cat keys.json\n"
        "[profile role]\nrole_arn = arn:aws:iam::123456789012:role/lab\nsource_profile = process\n"
    )
    settings = {name: value for name, value in os.environ.items() if "ACCESS_KEY" not in name}
    settings |= {"AWS_CONFIG_FILE": "config", "AWS_PROFILE": profile, "AWS_METADATA_ENDPOINT": settings["AWS_ENDPOINT_URL_S3"]}
    script = "from lockstep._formats import _delta; assert _delta.exists('s3://ours/t')"
    with ThreadingHTTPServer(("127.0.0.1", 0), Roles) as server:
        threading.Thread(target=server.serve_forever).start()
        # A client that ignored these settings would meet the proxy, and not Amazon.
        settings |= dict.fromkeys(["AWS_ENDPOINT_URL_STS", "HTTPS_PROXY"], f"http://127.0.0.1:{server.server_port}")
        status = subprocess.run([sys.executable, "-c", script], env=settings, check=False).returncode
        server.shutdown()
    assert status == 0


@pytest.mark.parametrize(
    "variables",
    [
        {"AWS_DEFAULT_PROFILE": "stored"},
        {"AWS_DEFAULT_PROFILE": "fetched"},
        {"AWS_PROFILE": "fetched", "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""},
    ],
)
def test_a_delta_table_is_reached_with_any_keys_that_the_command_finds(start_s3, variables):
    server = start_s3()
    write_deltalake("s3://test/t", ROWS, storage_options={"AWS_ENDPOINT_URL": server, "AWS_ALLOW_HTTP": "true"})
    Path("keys.json").write_text('{"Version": 1, "AccessKeyId": "lockstep", "SecretAccessKey": "secret"}')
    Path("config").write_text("[profile fetched]\ncredential_process = cat keys.json\n")
    Path("credentials").write_text("[stored]\naws_access_key_id = lockstep\naws_secret_access_key = secret\n")
    settings = {name: value for name, value in os.environ.items() if "ACCESS_KEY" not in name}
    settings |= {"AWS_CONFIG_FILE": "config", "AWS_SHARED_CREDENTIALS_FILE": "credentials"}
    settings |= dict.fromkeys(["AWS_METADATA_ENDPOINT", "AWS_EC2_METADATA_SERVICE_ENDPOINT"], server)
    script = """import lockstep, subprocess
def variables(): return subprocess.getoutput("env | grep -E '^AWS.*(KEY|PROFILE)' | sort")
before = variables()
job = dict(tables={"t": "s3://test/t"}, workers=1, no_namespaces=True)
result = lockstep.sql("SELECT * FROM t", out="s3://test/o", **job)
assert sorted(result.dataset().to_table()["v"].to_pylist()) == ["a", "b"]
added = lockstep.sql("SELECT * FROM t", out="s3://test/t", mode="append", **job)
assert added.rows == 2
assert variables() == before, variables()"""
    subprocess.run([sys.executable, "-c", script], env=settings | variables, check=True)


@pytest.mark.parametrize("bucket", ["ours", "paid"])
def test_a_buckets_options_do_not_hide_the_credentials_file(signed, bucket):
    Path("credentials").write_text("[default]\naws_access_key_id = key\naws_secret_access_key = secret\n")
    settings = {name: value for name, value in os.environ.items() if "ACCESS_KEY" not in name}
    settings |= {"AWS_SHARED_CREDENTIALS_FILE": "credentials", "AWS_METADATA_ENDPOINT": settings["AWS_ENDPOINT_URL_S3"]}
    script = f"""from lockstep._formats import _delta
_delta._server_options = lambda _: {{}}  # as for Amazon's S3
assert _delta.exists("s3://{bucket}/t")"""
    settings |= {"AWS_ALLOW_HTTP": "true", "LOCKSTEP_REQUESTER_PAYS_BUCKET": "paid"}
    subprocess.run([sys.executable, "-c", script], env=settings, check=True)
