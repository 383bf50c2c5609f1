"""Turns whatever names a table into the value of --left or --right."""

from __future__ import annotations

import importlib.util
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias, Union

from lockstep._client._staging import InMemory
from lockstep._errors import Failed, Refused
from lockstep._formats import _libraries
from lockstep._store import _buckets
from lockstep._store._urls import Location, glob, line, url

if TYPE_CHECKING:
    import deltalake
    import pyarrow.dataset
    import pyiceberg.table

Table: TypeAlias = Union[
    Location, Iterable[Location], InMemory, "pyarrow.dataset.Dataset", "deltalake.DeltaTable", "pyiceberg.table.Table"
]


def argument(table: Table, list_file: Path) -> str:
    """Returns a URL or a glob as it is. For any other table it writes list_file, and returns @list_file."""
    if isinstance(table, str | os.PathLike) and _is_known_as_delta(os.fspath(table)):
        from lockstep._formats import _delta

        table = _delta.load(url(table))
    if isinstance(table, str):
        return table
    if isinstance(table, os.PathLike):
        return glob(table)
    list_file.write_bytes(b"".join(os.fsencode(line) + b"\n" for line in _lines(table)))
    return f"@{list_file}"


def has_a_log(table: object, argument: str) -> bool:
    """Reports whether an input is a Delta or an Iceberg table. It is given what `argument` returned for it."""
    if isinstance(table, str | os.PathLike):  # Only a Delta table's path becomes a list.
        return argument.startswith("@") and not os.fspath(table).startswith("@")
    return _libraries.is_a(table, "deltalake", "DeltaTable") or _libraries.is_a(table, "pyiceberg.table", "Table")


def check_none_was_hidden(arguments: Iterable[str], reason: str | None) -> None:
    """Raises Failed if the command has refused a Delta table that it was given only because of an outage."""
    if reason and "is a Delta table" in reason and (hidden := next(filter(is_delta, arguments), None)):
        raise Failed(f"an outage hid that {hidden} is a Delta table: call again")


def _is_known_as_delta(location: str) -> bool:
    try:
        return is_delta(location)
    except Failed:  # Most inputs are plain files, and the command waits for the store.
        return False


def is_delta(location: str) -> bool:
    """Reports whether a Delta table is there that can be loaded. Raises Failed in an outage."""
    if location.startswith("@") or importlib.util.find_spec("deltalake") is None:
        return False
    log = url(location) + "/_delta_log"
    if not log.startswith(("s3://", "s3a://")):
        return os.path.isdir(log)
    from lockstep._store import _files

    if _buckets.is_paid_for(_files.split(log)[0]):  # pyarrow has no way to say so.
        from lockstep._formats import _delta

        return _delta.exists(url(location))
    return _files.is_directory(log)


def _lines(table: Any) -> list[str]:
    # These imports are slow, and their libraries need not be installed.
    if _libraries.is_a(table, "deltalake", "DeltaTable"):
        from lockstep._formats import _delta

        return _delta.lines(table)
    if _libraries.is_a(table, "pyiceberg.table", "Table"):
        _libraries.require("pyiceberg", "0.10.0", "reading an Iceberg table")
        from lockstep._formats import _iceberg

        return _iceberg.lines(table)
    if _libraries.is_a(table, "pyiceberg.table", "TableScan"):
        raise Refused(
            "an Iceberg scan may have a filter, a limit or chosen columns, which the join would ignore: "
            "give the table itself, with left_where or right_where, and left_columns or right_columns"
        )
    if _libraries.is_a(table, "pyarrow.dataset", "Dataset"):
        from lockstep._formats import _dataset

        return _dataset.snapshot(table).lines()
    return _file_lines(table)


def _file_lines(files: object) -> list[str]:
    # A dict can be iterated over too, and gives the names of its columns.
    if not isinstance(files, list | tuple | set | Iterator):
        raise TypeError(
            f"a {type(files).__name__} is not a table that workers can read: give a path, a list of files, "
            "a pyarrow table or dataset, a data frame, a DeltaTable or a pyiceberg Table"
        )
    lines = [line(glob(file)) for file in sorted(files, key=lambda file: line(url(file)))]
    if not lines:
        raise Refused("the list of files is empty")
    return lines
