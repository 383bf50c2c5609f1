"""How an append with no txn is known for a retry: see journal/bugs/retried-append-doubles-its-rows.md."""

import base64
import functools
import hashlib
import json
import operator
import os
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
from pyarrow import types

from lockstep._errors import Failed, Refused
from lockstep._formats._output_files import Written
from lockstep._formats._target import Target
from lockstep._store import _files

LOOK_FOR_ROWS = "look for its rows, and give a new txn if they are not there"
# As internal/joblog names the program's code and the files of a table in memory, and as its arguments list such a file.
PROGRAM, STAGED = "the program", "/_lockstep/tables/"
STAGED_IN_ARGUMENTS = re.compile(rb',?"(?:[^"\\]|\\.)*' + STAGED.encode() + rb'[^"]*"')
# A job may need little of a large table, so only this much of its local files is hashed, in equal shares.
# A share of more files than that would not reach into their footers.
HASHED_BYTES, MOST_HASHED_FILES = 16 << 20, 1024
# A name that tempfile or mktemp has drawn. Each try of a script gets another.
DRAWN_NAME = re.compile(r"(?<=/)tmp(?:[a-z0-9_]{8}|\.[A-Za-z0-9]{10})")
# How gzip begins a file, and where it notes the time.
GZIP, GZIP_TIME = b"\x1f\x8b\x08", slice(4, 8)
# So many of a job's rows are looked for in the table, by so many of their columns. Each pair is a comparison for every row there.
SOUGHT_ROWS, SOUGHT_COLUMNS = 5, 64


def describe_job(location: str, job: str, by_content: bool) -> str:
    """Is the same for finished jobs with the same arguments and inputs, whatever their release, workers and tables in memory."""
    entry = _first_entry(location, job)
    arguments, inputs = base64.b64decode(entry["takeover"]["args"]), entry.get("inputs", [])
    if any(STAGED in one["name"] for one in inputs):
        arguments = STAGED_IN_ARGUMENTS.sub(b"", arguments)
    versions = [(one["name"], one["version"]) for one in inputs if one["name"] != PROGRAM and STAGED not in one["name"]]
    if by_content and len(versions) <= MOST_HASHED_FILES:
        versions = [(name, _content(name, version, HASHED_BYTES // len(versions))) for name, version in versions]
        arguments, versions = _without_drawn_names(arguments, versions)
    return repr((entry["takeover"]["program"], arguments, versions))


def _without_drawn_names(arguments: bytes, versions: list[tuple[str, str]]) -> tuple[bytes, list[tuple[str, str]]]:
    """Numbers them as they come in the arguments, so that two tables cannot change places. Those within a table need none."""
    text = arguments.decode(errors="surrogateescape")
    numbers = {found: "tmp" for name, _ in versions for found in DRAWN_NAME.findall(name)}
    given = dict.fromkeys(found for found in DRAWN_NAME.findall(text) if found in numbers)
    numbers |= {name: f"tmp{i}" for i, name in enumerate(given)}

    def numbered(text: str) -> str:
        return DRAWN_NAME.sub(lambda found: numbers.get(found[0], found[0]), text)

    return numbered(text).encode(errors="surrogateescape"), sorted((numbered(name), version) for name, version in versions)


def _first_entry(location: str, job: str) -> Any:
    """Reads both of its objects, since Python lacks the hash that would show a changed one."""
    filesystem, path = _files.locate(location)
    entries = []
    for folder in "log", "log-copy":
        key = f"{path}/_lockstep/{job}/{folder}/00000001.json"
        with suppress(FileNotFoundError, ValueError, KeyError), filesystem.open_input_stream(key) as stream:
            entries.append(json.loads(stream.read())["entry"])
    if not entries or entries[0] != entries[-1]:
        raise Failed(f"the job's log in {location} is damaged, so nothing was committed: call again")
    return entries[0]


def _content(name: str, version: str, most_bytes: int) -> str:
    """Returns a version that lasts if a local file is written again with the same bytes, as an ETag does."""
    if os.path.isabs(name) and os.path.isfile(name):
        with suppress(OSError), open(name, "rb") as file:
            start = bytearray(file.read(most_bytes // 2))
            if start.startswith(GZIP):
                del start[GZIP_TIME]
            ends = hashlib.sha256(start)
            file.seek(max(file.tell(), os.fstat(file.fileno()).st_size - most_bytes // 2))
            ends.update(file.read(most_bytes // 2))
            now = os.fstat(file.fileno())
            # It is the file that the job has read: see store/internal/dirstore. Its deleted rows follow a space.
            if version.startswith(f"{now.st_ino:x}-{now.st_size:x}-{now.st_mtime_ns:x}/"):
                return f"{now.st_size} {ends.hexdigest()} {version.partition(' ')[2]}"
    return version


def refuse_if_rows_remain(target: Target, job: str, prefix: str, files: Sequence[Written]) -> None:
    """Refuses to append a job's files, unless the rows of its last call are known to be gone. Its files have the prefix."""
    beside = target.rows_at(target.version(), files) or {}
    if not beside and not (target.may_have_changed_values(job) and target.files()):
        return
    said = f"an earlier call with the same arguments and inputs has appended these rows to {target.name}"
    if any(url.startswith(prefix) for url in beside):
        raise Refused(f"{said}, which still has them, so this one has committed nothing. To append them again, give a new txn")
    if target.may_have_moved_rows(job, prefix) or _has_gained(target, job, files, set(beside)):
        raise Refused(f"{said}, which has rewritten their files and may still have them: {LOOK_FOR_ROWS}")


def _has_gained(target: Target, job: str, files: Sequence[Written], live: set[str]) -> bool:
    """Reports whether the table has most of a sample of the files' rows more often than before the job's last call.

    The history cannot say so: a writer that reads the table and overwrites it logs the same as one that brings other rows.
    """
    version = target.version_before(job)
    earlier = set(() if version is None else target.rows_at(version, files) or ())
    if not live - earlier:
        return False
    if not (sought := _sample(files)).num_columns:  # Any rows may be these.
        return True
    try:
        gained = _count(sought, live - earlier)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError):  # They may be in a file that pyarrow cannot read.
        return True
    lost = [0] * len(gained)
    if any(gained):
        with suppress(FileNotFoundError):  # after a vacuum
            lost = _count(sought, earlier - live)
    return 2 * sum(map(operator.gt, gained, lost)) > len(gained)


def _dataset(urls: Sequence[str], schema: pa.Schema | None = None) -> pyarrow.dataset.Dataset:
    return pyarrow.dataset.dataset([_files.split(url)[1] for url in urls], schema, "parquet", _files.locate(urls[0])[0])


def _sample(files: Sequence[Written]) -> pa.Table:
    """Returns the first rows of some files, with the columns that Arrow compares."""
    some = [_dataset([file.url]) for file in files[:: len(files) // SOUGHT_ROWS + 1]]
    tests = types.is_primitive, types.is_string, types.is_binary, types.is_decimal
    columns = [field.name for field in some[0].schema if any(test(field.type) for test in tests)][:SOUGHT_COLUMNS]
    return pa.concat_tables(one.head(SOUGHT_ROWS // len(some), columns, batch_readahead=1) for one in some)


def _count(sought: pa.Table, urls: Iterable[str]) -> list[int]:
    """Returns how often some files have each row."""
    counts = [0] * len(sought)
    for names, alike in _by_stored_names(sought.schema, sorted(urls)).items():
        stored = sought.rename_columns(names)
        tests = {str(row): _is_row(stored, row) for row in range(len(stored))}
        for found in _dataset(alike, stored.schema).to_batches(tests, functools.reduce(operator.or_, tests.values())):
            counts = [n + pc.sum(column, min_count=0).as_py() for n, column in zip(counts, found.columns, strict=True)]
    return counts


def _by_stored_names(columns: pa.Schema, urls: Sequence[str]) -> dict[tuple[str, ...], list[str]]:
    """Groups files by their names for some columns. Iceberg goes by ids, and each writer spells a name in its own way."""

    def id_of(field: pa.Field) -> int:
        return int((field.metadata or {}).get(b"PARQUET:field_id", 0))

    def names_in(file: pyarrow.dataset.Fragment) -> tuple[str, ...]:
        by_id = {id_of(field): field.name for field in file.physical_schema if id_of(field)}
        return tuple(by_id.get(id_of(column), column.name) for column in columns)

    groups: dict[tuple[str, ...], list[str]] = {}
    files = _dataset(urls, columns).get_fragments() if urls else []
    with ThreadPoolExecutor(_files.REQUESTS_AT_ONCE) as pool:
        for url, names in zip(urls, pool.map(names_in, files), strict=True):
            groups.setdefault(names, []).append(url)
    return groups


def _is_row(table: pa.Table, row: int) -> pc.Expression:
    """pandas takes NaN and NULL for each other."""
    values = ((pc.field(name), table[name][row]) for name in table.column_names)
    tests = (c.is_null(nan_is_null=True) if pc.is_null(v, nan_is_null=True).as_py() else c == v for c, v in values)
    return functools.reduce(operator.and_, tests)
