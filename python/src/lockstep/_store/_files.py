"""Reaches files with pyarrow as the command does: on this machine, or on S3 with the usual AWS settings."""

import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from typing import TypeVar

import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq

from lockstep._errors import Refused, raise_if_outage, unreadable
from lockstep._store import _aws_settings, _buckets, _credentials

T = TypeVar("T")

REQUESTS_AT_ONCE = 64
# Parquet has no timestamps in seconds, so that unit can mark Spark's INT96, which has neither unit nor zone.
INT96 = pa.timestamp("s")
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
        endpoint_override=_aws_settings.endpoint(), region=region(bucket), anonymous=_buckets.is_unsigned(bucket)
    ), path


def region(bucket: str) -> str | None:
    """Asks a bucket for its region, once and without credentials. Neither pyarrow nor deltalake follows a redirect to it."""
    server = _aws_settings.endpoint()
    if (server, bucket) not in _regions:
        _regions[server, bucket] = _region_at(server, bucket) if server else pyarrow.fs.resolve_s3_region(bucket)
    return known_region(bucket)


def known_region(bucket: str) -> str | None:
    return _regions.get((_aws_settings.endpoint(), bucket))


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


def is_directory(url: str) -> bool:
    """Reports whether anything is known to lie below a URL. Raises Failed in an outage."""
    try:
        filesystem, path = locate(url)
        return bool(filesystem.get_file_info(path).type == pyarrow.fs.FileType.Directory)
    except (OSError, pa.ArrowException) as error:
        raise_if_outage(f"cannot look for {url}", error)
        return False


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
