"""Reaches files with pyarrow as the command does: on this machine, or on S3 with the usual AWS settings."""

import os
import re
import urllib.error
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from typing import TypeVar

import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq

from lockstep import _buckets, _credentials, _int96
from lockstep._errors import Refused, raise_if_outage, unreadable

T = TypeVar("T")

REQUESTS_AT_ONCE = 64
# Parquet has no timestamps in seconds, so that unit can mark Spark's INT96, which has neither unit nor zone.
INT96 = pa.timestamp("s")
COMMENT = re.compile(r"[ \t][#;]")
REGION_SECONDS = 3

# By server and bucket. Not every server names one.
_regions: dict[tuple[str | None, str], str | None] = {}


def split(url: str) -> tuple[str, str]:
    """Returns a URL's bucket, which is empty for a local file, and its path as pyarrow spells it."""
    scheme, found, path = url.partition("://")
    if not found:
        return "", url
    if scheme not in ("s3", "s3a"):
        raise Refused(f"{url} is neither on this machine nor on S3, and workers can read nothing else")
    return path.partition("/")[0], path


@_credentials.as_the_commands()
def locate(url: str) -> tuple[pyarrow.fs.FileSystem, str]:
    """Returns a file system that holds a URL, and its path there."""
    bucket, path = split(url)
    if not bucket:
        return pyarrow.fs.LocalFileSystem(), path
    return pyarrow.fs.S3FileSystem(
        endpoint_override=endpoint(), region=region(bucket), anonymous=_buckets.is_unsigned(bucket)
    ), path


def region(bucket: str) -> str | None:
    """Asks a bucket for its region, once and without credentials. Neither pyarrow nor deltalake follows a redirect to it."""
    server = endpoint()
    if (server, bucket) not in _regions:
        _regions[server, bucket] = _region_at(server, bucket) if server else pyarrow.fs.resolve_s3_region(bucket)
    return known_region(bucket)


def known_region(bucket: str) -> str | None:
    return _regions.get((endpoint(), bucket))


def _region_at(server: str, bucket: str) -> str | None:
    try:
        reply = urllib.request.urlopen(
            urllib.request.Request(f"{server.rstrip('/')}/{bucket}", method="HEAD"), timeout=REGION_SECONDS
        )
    except urllib.error.HTTPError as refusal:
        reply = refusal
    except (OSError, ValueError, HTTPException):  # The next request will say what is wrong.
        return None
    with reply:
        return str(reply.headers.get("x-amz-bucket-region", "")) or None


def amazon(url: str) -> str:
    """Returns the server of AWS's own that holds a URL."""
    return f"https://s3.{region(split(url)[0])}.amazonaws.com"


def endpoint() -> str | None:
    """Returns the S3 server that the settings name, unless it is AWS's.

    It must be the one that the command finds, so this has the rules of Go's SDK, with which test/stores compares it.
    """
    variable = os.environ.get
    name, config, credentials = _settings()
    # The credentials file adds none of these settings to a section that the config file has.
    profile = config.get(f"profile {name}", (credentials | config if name == "default" else credentials).get(name, {}))
    services = (credentials | config).get(f"services {profile.get('services', '')}", {})
    if (variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS") or profile.get("ignore_configured_endpoint_urls", "")).lower() == "true":
        return None
    for_all = variable("AWS_ENDPOINT_URL") or profile.get("endpoint_url")
    if "AWS_ENDPOINT_URL" in os.environ and "AWS_ENDPOINT_URL_S3" not in os.environ:  # Here an empty variable counts.
        return for_all or None
    return variable("AWS_ENDPOINT_URL_S3") or services.get("s3\nendpoint_url", for_all) or None


def stored_keys() -> dict[str, str]:
    """Returns the profile's keys from AWS's files, unless the environment or a role comes before them."""
    name, config, credentials = _settings()
    profile = config.get(f"profile {name}", config.get(name, {}) if name == "default" else {}) | credentials.get(name, {})
    if "role_arn" in profile or any(map(os.environ.get, ("AWS_ACCESS_KEY_ID", "AWS_WEB_IDENTITY_TOKEN_FILE"))):
        return {}
    return {key: profile[key] for key in ("aws_access_key_id", "aws_secret_access_key", "aws_session_token") if profile.get(key)}


def _settings() -> tuple[str, dict[str, dict[str, str]], dict[str, dict[str, str]]]:
    """Returns the profile's name, and the sections of the config file and of the credentials file."""
    variable = os.environ.get
    config = _sections(variable("AWS_CONFIG_FILE") or os.path.expanduser("~/.aws/config"))
    credentials = _sections(variable("AWS_SHARED_CREDENTIALS_FILE") or os.path.expanduser("~/.aws/credentials"))
    return variable("AWS_PROFILE") or variable("AWS_DEFAULT_PROFILE") or "default", config, credentials


def _sections(path: str) -> dict[str, dict[str, str]]:
    """Reads AWS's settings as Go's SDK does. A nested setting's name follows its parent's, after a line break.

    configparser keeps quotes, joins indented lines and gives up at a stray one.
    """
    try:
        with open(path, encoding="utf-8", errors="surrogateescape", newline="") as file:
            lines = file.read().split("\n")
    except OSError:
        return {}
    sections: dict[str, dict[str, str]] = {}
    section: dict[str, str] = {}
    last = ""
    for line in lines:
        is_indented = line.startswith((" ", "\t"))
        if not line.strip() or line.lstrip(" \t").startswith(("#", ";")):
            continue
        if header := re.fullmatch(r"\s*\[([^#;]*)\]\s*([#;].*)?", line):
            section, last = sections.setdefault(" ".join(re.split(r"[ \t]+", header[1].strip(), maxsplit=1)), {}), ""
        elif setting := re.fullmatch(r"([^=:]*)[=:](.*)", line if is_indented else COMMENT.split(line)[0]):
            key, value = setting[1].strip().lower(), re.sub(r"""^(["'])(.*)\1$""", r"\2", setting[2].strip())
            if is_indented and last and not section[last]:
                section[f"{last}\n{key}"] = value
                continue
            for nested in [name for name in section if name.startswith(f"{key}\n")]:
                del section[nested]
            section[key], last = COMMENT.split(value)[0].strip() if is_indented else value, key
        elif is_indented and last and section[last]:
            section[last] += "\n" + line.lstrip(" \t")
    return sections


def is_directory(url: str) -> bool:
    """Reports whether anything is known to lie below a URL. Raises Failed in an outage."""
    try:
        filesystem, path = locate(url)
        return bool(filesystem.get_file_info(path).type == pyarrow.fs.FileType.Directory)
    except (OSError, pa.ArrowException) as error:
        raise_if_outage(f"cannot look for {url}", error)
        return False


def dataset(root: str, urls: Sequence[str], partition_columns: Sequence[Mapping[str, str]]) -> pyarrow.dataset.Dataset:
    """Returns a dataset of files below a directory. Each partition column has a name and a type."""
    if not urls:
        return pyarrow.dataset.dataset(pa.table({}))
    filesystem, path = locate(root)
    in_paths = pa.schema((column["name"], pa.type_for_alias(column["type"])) for column in partition_columns)

    def with_unit(unit: str) -> pyarrow.dataset.Dataset:
        return pyarrow.dataset.dataset(
            sorted(split(url)[1] for url in urls),  # As for other readers, the first by name gives the columns.
            format=pyarrow.dataset.ParquetFileFormat(coerce_int96_timestamp_unit=unit),
            filesystem=filesystem,
            partitioning=pyarrow.dataset.partitioning(in_paths, flavor="hive") if partition_columns else None,
            partition_base_dir=path,
        )

    return _int96.in_exact_units(with_unit, urls)


def read_schemas(urls: Sequence[str]) -> list[pa.Schema]:
    """Returns each file's own schema."""
    return read_each(urls, "the footer", lambda _, file: file.schema_arrow, INT96.unit)


def read_each(urls: Sequence[str], what: str, take: Callable[[str, pq.ParquetFile], T], int96_unit: str) -> list[T]:
    """Returns what take makes of each URL and its file."""
    one_in_each_bucket = {split(url)[0]: url for url in urls}
    try:
        filesystems = {bucket: locate(url)[0] for bucket, url in one_in_each_bucket.items()}
    except OSError as error:  # Amazon is asked for each bucket's region.
        raise unreadable("cannot reach the table's files", error) from error

    def read(url: str) -> T:
        bucket, path = split(url)
        try:
            with pq.ParquetFile(path, filesystem=filesystems[bucket], coerce_int96_timestamp_unit=int96_unit) as file:
                return take(url, file)
        except (OSError, pa.ArrowException) as error:
            raise unreadable(f"cannot read {what} of {url}", error) from error

    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
        return list(pool.map(read, urls))
