"""A pyarrow dataset, turned into a list of files with declared columns (docs/tables.md).

The command reads files by the names of their columns. A dataset goes by a schema that is kept
elsewhere. This module declares what the files cannot show, and refuses a table where the two would still differ.
"""

import os
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from urllib.parse import quote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from lockstep._arrow import _layouts
from lockstep._errors import Refused
from lockstep._store import _files, _urls

NULL = "__HIVE_DEFAULT_PARTITION__"
PARTITION_TYPES = {
    pa.string(): "string",
    pa.bool_(): "boolean",
    pa.date32(): "date",
    pa.int8(): "int8",
    pa.int16(): "int16",
    pa.int32(): "int32",
    pa.int64(): "int64",
}
DECLARABLE_TYPES = PARTITION_TYPES | {
    pa.float32(): "float",
    pa.float64(): "double",
    pa.binary(): "binary",
    pa.timestamp("us", "UTC"): "timestamp",
}
# Those of internal/data/parquet/trust.go that usually store a partition column. Other writers' columns are read.
SOUND_WRITERS = re.compile(
    r"parquet-cpp-arrow version (1[1-9]|[2-9]\d)\.|DuckDB version v(1\.[1-9]|[2-9])|Polars.* version [2-9]"
)
REWRITE = "rewrite the table's files, and try again"


@dataclass(frozen=True)
class File:
    url: str
    schema: pa.Schema  # from its footer
    partition: Mapping[str, object]  # the values that the owner gives all of its rows


def read_files(partitions: Sequence[tuple[str, Mapping[str, object]]]) -> list[File]:
    """Reads the footers of files, given as URLs with their partition values."""
    urls = [_urls.url(url) for url, _ in partitions]
    files = zip(urls, _files.read_schemas(urls), partitions, strict=True)
    return sorted((File(url, schema, values) for url, schema, (_, values) in files), key=lambda file: file.url)


@dataclass(frozen=True)
class Snapshot:
    name: str  # for messages
    schema: pa.Schema
    files: Sequence[File]

    def lines(self) -> list[str]:
        if not self.files:
            raise Refused(f"{self.name} has no files")
        layouts = self.layouts()
        for file in layouts:
            self._check(file)
        partitions = [column.name for column in self.schema if self._is_partition(column)]
        columns = [self._declare(column, column.name in partitions, [file.schema for file in layouts]) for column in self.schema]
        for i, column in enumerate(self.schema):
            try:
                self._check_stored_partition(column)
            except Refused as refusal:  # Only the command knows whether the job reads the column.
                name, _, declared = columns[i].partition(":")
                columns[i] = f"{name}:{declared}:{quote(os.fsencode(str(refusal)))}"
        return ["\t".join(["#columns", *columns]), *(self._line(file, partitions) for file in self.files)]

    def layouts(self) -> list[File]:
        """Returns one file with each schema, field ids included."""
        return list({file.schema.serialize().to_pybytes(): file for file in self.files}.values())

    def _check(self, file: File) -> None:
        for stored in file.schema:
            if self.schema.names.count(stored.name) != 1:
                raise Refused(
                    f"{file.url} has a column {stored.name!r} that is not in the schema of {self.name}, "
                    f"as after a column was dropped, renamed or left out: {REWRITE}"
                )
            wanted = self.schema.field(stored.name).type
            if not _is_part_of(stored.type, wanted):
                raise Refused(f"column {stored.name!r} is {wanted} in {self.name}, but {stored.type} in {file.url}: {REWRITE}")

    def _check_stored_partition(self, column: pa.Field) -> None:
        """The command takes a column from the files if all of them store it, so they must hold their partition's value."""
        given = {file.url: file.partition[column.name] for file in self.files if column.name in file.partition}
        if given and all(column.name in file.schema.names for file in self.files):
            _check_constant(column.name, _plain(column.type), given)

    def _is_partition(self, column: pa.Field) -> bool:
        """Reports whether the list has to give a column's values, and refuses if it cannot."""
        if not any(column.name in file.partition for file in self.files):
            return False
        stores = [file for file in self.files if column.name in file.schema.names]
        only_stores = [file for file in stores if column.name not in file.partition]
        can_be_listed = _plain(column.type) in PARTITION_TYPES
        if can_be_listed and not only_stores:
            return True
        if len(stores) == len(self.files):
            return False
        if only_stores:
            raise Refused(
                f"column {column.name!r} of {self.name} is stored in {only_stores[0].url}, "
                f"but is only a partition value of other files: {REWRITE}"
            )
        raise Refused(
            f"{self.name} is partitioned by {column.name!r}, which is {column.type}: "
            "a partition value must be a string, a signed integer, a boolean or a date"
        )

    def _declare(self, column: pa.Field, is_partition: bool, layouts: Sequence[pa.Schema]) -> str:
        name = quote(column.name, safe="")
        stored = [layout.field(column.name).type for layout in layouts if column.name in layout.names]
        if not is_partition and any(_is_all_of(own, column.type) for own in stored):
            return name
        declared = DECLARABLE_TYPES.get(_plain(column.type))
        if declared is None:
            raise Refused(
                f"column {column.name!r} is {column.type} in {self.name}, but no file has it with that type yet: "
                "append a row, and try again"
            )
        return f"{name}:{declared}"

    def _line(self, file: File, partitions: Sequence[str]) -> str:
        fields = [_urls.line(file.url)]
        for name in partitions:
            value = file.partition.get(name)
            if value == NULL:
                raise Refused(f"the partition value of {file.url} is the text {NULL}, which a list of files takes for NULL")
            text = NULL if value is None else str(value).lower() if isinstance(value, bool) else str(value)
            fields.append(f"{quote(name, safe='')}={quote(text, safe='')}")
        return "\t".join(fields)


def _check_constant(name: str, t: pa.DataType, values: Mapping[str, object]) -> None:
    """Refuses a file unless a column has, in all rows, the value that is given for its URL."""

    def check(url: str, file: pq.ParquetFile) -> None:
        wanted = pa.array([values[url]], t)
        leaf = file.reader.column_paths.index([name])
        # INT96 is compared in nanoseconds, wrapped alike. In other units pyarrow misreads some: see _int96.
        if file.schema.column(leaf).physical_type == "INT96" and pa.types.is_timestamp(t):
            per_unit = 10 ** (_layouts.UNIT_DIGITS["ns"] - _layouts.UNIT_DIGITS[t.unit])
            wanted = pc.multiply(wanted.cast(pa.int64()), per_unit).cast(pa.timestamp("ns"))
        is_sound = t in PARTITION_TYPES and SOUND_WRITERS.match(file.metadata.created_by or "")
        for group in range(file.num_row_groups):
            if is_sound and _shows_only(file.metadata.row_group(group).column(leaf).statistics, wanted[0]):
                continue
            found = file.read_row_group(group, [name])[name].cast(wanted.type)
            if len(found) > 0 and _distinct(found) != _distinct(wanted):
                raise Refused(
                    f"the partition value of {url} is not what its column {name!r} holds: correct one, or leave the column out"
                )

    _files.read_each(list(values), f"column {name!r}", check, "ns")


def _distinct(values: pa.Array | pa.ChunkedArray) -> pa.Array:
    """Takes floats as text, in which -0 differs from 0, and one NaN is like another."""
    return (values.cast(pa.float64()).cast(pa.string()) if pa.types.is_floating(values.type) else values).unique()


def _shows_only(statistics: pq.Statistics | None, value: pa.Scalar) -> bool:
    if statistics is None or not statistics.has_min_max or statistics.null_count != 0 or not value.is_valid:
        return False
    raw = value.as_py().encode() if value.type == pa.string() else value.value if value.type == pa.date32() else value.as_py()
    return bool(statistics.min_raw == statistics.max_raw == raw)


def _plain(t: pa.DataType) -> pa.DataType:
    """Returns the same type for all of Arrow's ways to hold one type of Parquet in memory."""
    if pa.types.is_dictionary(t):
        return _plain(t.value_type)
    if isinstance(t, pa.UuidType | pa.JsonType):  # A dataset has these types only if it is told to.
        return _plain(t.storage_type)
    if t in (pa.large_string(), pa.string_view()):
        return pa.string()
    if t in (pa.large_binary(), pa.binary_view()):
        return pa.binary()
    if pa.types.is_timestamp(t) and t.tz in ("Etc/UTC", "+00:00"):
        return pa.timestamp(t.unit, "UTC")
    if pa.types.is_decimal(t):
        return pa.decimal256(t.precision, t.scale)
    return t


def _members(t: pa.DataType) -> list[tuple[object, pa.DataType]]:
    """Returns the parts of a nested type by name. Those of lists and maps get the same names from all writers."""
    if pa.types.is_struct(t):
        return [(member.name, member.type) for member in t]
    if pa.types.is_map(t):
        return [(("map", "key"), t.key_type), (("map", "value"), t.item_type)]
    if pa.types.is_nested(t):
        return [(("list", "element"), t.value_type)]
    return []


def _is_part_of(stored: pa.DataType, wanted: pa.DataType) -> bool:
    """Reports whether stored values become the wanted ones by widening integers and appending NULL members."""
    stored, wanted = _plain(stored), _plain(wanted)
    own, all_members = _members(stored), _members(wanted)
    if own:
        pairs = zip(own, all_members, strict=False)
        return len(own) <= len(all_members) and all(a == b and _is_part_of(s, w) for (a, s), (b, w) in pairs)
    if pa.types.is_signed_integer(stored) and pa.types.is_signed_integer(wanted):
        return bool(stored.bit_width <= wanted.bit_width)
    return pa.types.is_null(stored) or _is_all_of(stored, wanted)


def _is_all_of(stored: pa.DataType, wanted: pa.DataType) -> bool:
    """Reports whether a type that is a part of the wanted one lacks nothing."""
    stored, wanted = _plain(stored), _plain(wanted)
    own, all_members = _members(stored), _members(wanted)
    if own:
        pairs = zip(own, all_members, strict=False)
        return len(own) == len(all_members) and all(_is_all_of(s, w) for (_, s), (_, w) in pairs)
    return bool(stored == wanted or stored == _files.INT96 and pa.types.is_timestamp(wanted))
