"""What a commit says of each file of a finished job. It comes from the files' names and footers: no row is read."""

from __future__ import annotations

import json
from base64 import urlsafe_b64decode
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from typing import Any
from urllib.parse import unquote

import pyarrow.fs
import pyarrow.parquet as pq

from lockstep._store import _files

NULL = "__HIVE_DEFAULT_PARTITION__"
# See internal/data/fit/partition.go.
TEXT_MARK, CODED_MARK = "_", "b"


@dataclass(frozen=True)
class Column:
    """A column of a table or a part of one, as internal/data/fit takes it."""

    name: str
    stored: str
    id: int
    type: str
    required: bool
    children: Sequence[Column] = ()
    precision: int = 0
    scale: int = 0
    length: int = 0
    omitted: bool = False

    def value(self, stored: Any) -> Any:
        """Returns the value for what Parquet stores. Dates and times stay numbers."""
        if stored is None:
            return None
        if self.type == "decimal":
            return Decimal(f"{int.from_bytes(stored, signed=True) if isinstance(stored, bytes) else stored}E-{self.scale}")
        if self.type == "string" and isinstance(stored, bytes):
            return stored.decode()
        return bool(stored) if self.type == "boolean" else stored


@dataclass(frozen=True)
class Leaf:
    """The statistics of one of a file's columns of values."""

    path: Sequence[Column]
    size: int
    values: int
    nulls: int
    #: The least and the greatest value, if they are known.
    bounds: tuple[Any, Any] | None


@dataclass(frozen=True)
class Written:
    url: str
    size: int
    rows: int
    partition: tuple[int | str | None, ...]
    #: Those that are in no list or map.
    leaves: Sequence[Leaf]


def manifest(location: str) -> Any:
    filesystem, path = _files.locate(location)
    with filesystem.open_input_stream(path + "/_SUCCESS") as stream:
        return json.loads(stream.read())


def _listing(location: str) -> dict[str, pyarrow.fs.FileInfo]:
    filesystem, path = _files.locate(location)
    found = filesystem.get_file_info(pyarrow.fs.FileSelector(path, allow_not_found=True, recursive=True))
    return {file.path.removeprefix(path + "/"): file for file in found if file.is_file}


def oldest(location: str) -> float:
    """Returns when the first of a location's files was written."""
    return min((float(file.mtime_ns) / 1e9 for file in _listing(location).values()), default=float("inf"))


def present(location: str) -> set[str]:
    return {f"{location}/{name}" for name in _listing(location)}


def has_lost_files(location: str) -> bool:
    try:
        files = manifest(location)["files"]
    except FileNotFoundError:  # An unfinished job makes again what it has lost.
        return False
    return not {file["name"] for file in files} <= _listing(location).keys()


def read(location: str, columns: Sequence[Column]) -> list[Written]:
    """Returns the files of a finished job that have rows."""
    filesystem, root = _files.locate(location)
    paths = list(_paths([column for column in columns if not column.omitted]))
    flat = {at: path for at, path in enumerate(paths) if all(step.type not in ("list", "map") for step in path)}

    def describe(file: dict[str, Any]) -> Written:
        with filesystem.open_input_file(f"{root}/{file['name']}") as stream:
            size, footer = stream.size(), pq.read_metadata(stream)
        groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
        leaves = [_leaf(path, [group.column(at) for group in groups]) for at, path in flat.items()]
        partition = tuple(_value(directory.partition("=")[2]) for directory in file["name"].split("/")[:-1])
        return Written(f"{location}/{file['name']}", size, footer.num_rows, partition, leaves)

    with ThreadPoolExecutor(_files.REQUESTS_AT_ONCE) as pool:
        return list(pool.map(describe, [file for file in manifest(location)["files"] if file["rows"]]))


def _paths(columns: Sequence[Column]) -> Iterator[tuple[Column, ...]]:
    for column in columns:
        yield from ((column, *below) for below in (_paths(column.children) if column.children else [()]))


def _value(text: str) -> int | str | None:
    if text == NULL:
        return None
    if text.startswith(CODED_MARK):
        return urlsafe_b64decode(text[1:] + "==").decode()
    return unquote(text[1:]) if text.startswith(TEXT_MARK) else int(text)


def _leaf(path: Sequence[Column], chunks: Sequence[pq.ColumnChunkMetaData]) -> Leaf:
    statistics = [chunk.statistics for chunk in chunks]
    valued = [one for one, chunk in zip(statistics, chunks, strict=True) if one.null_count < chunk.num_values]
    bounds = None
    # A chunk with a NaN or a very long string has no bounds, and then the file has none.
    if valued and all(one.has_min_max for one in valued):
        try:
            value = path[-1].value  # The bytes of decimals are not in their order.
            bounds = min(value(one.min_raw) for one in valued), max(value(one.max_raw) for one in valued)
        except UnicodeDecodeError:
            bounds = None
    size, values = sum(chunk.total_compressed_size for chunk in chunks), sum(chunk.num_values for chunk in chunks)
    return Leaf(path, size, values, sum(one.null_count for one in statistics), bounds)
