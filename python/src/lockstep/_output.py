"""The files of an output. Readers take the first one's columns for those of all, and round or drop what does not fit."""

import json
import pickle
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import types

from lockstep import _arrow, _frames
from lockstep._arrow import Path
from lockstep._keys import DIGITS
from lockstep._worker import Data, Part

EXACT_IN_A_FLOAT = 2**53
DIGITS_OF_AN_INTEGER = 20


class _Contents(NamedTuple):
    """What decides whether a file can be read with another's columns."""

    leaves: dict[Path, pa.DataType]
    #: The columns with no value but NULL, and those with an integer that a float cannot hold.
    blank: list[str]
    large: list[str]


def file_of(value: Any) -> tuple[int, list[Part]]:
    """Returns a table's rows, and the parts of the call that writes it: the file, its types, and its contents."""
    table, file = _frames.as_table(value), pa.BufferOutputStream()
    if any("values=duration" in str(t) for t in table.schema.types):
        table = _arrow.rewrite_table(table, _decode_durations)
    pq.write_table(table, file)
    contents = _Contents({}, [], [])
    for name, column in zip(table.column_names, table.columns, strict=True):
        contents.leaves.update({path: _plain(t) for path, t in _arrow.leaves(column.type, (name,)).items()})
        if column.null_count == len(column):
            contents.blank.append(name)
        if any(map(_has_large_integers, column.chunks)):
            contents.large.append(name)
    kinds = json.dumps(sorted((path, str(t)) for path, t in contents.leaves.items() if path != (_frames.UNNAMED_INDEX,)))
    return table.num_rows, [[file.getvalue()], [kinds.encode()], [pickle.dumps(contents)]]


def _decode_durations(a: pa.Array, _: Path) -> pa.Array | None:
    """A dictionary of durations would be read back as bare numbers."""
    return _arrow.decode(a) if types.is_dictionary(a.type) and types.is_duration(a.type.value_type) else None


def _plain(t: pa.DataType) -> pa.DataType:
    """Returns one type for all that Parquet stores alike."""
    if isinstance(t, pa.BaseExtensionType):  # Its name leaves out its parameters, and its class may not be picklable.
        return pa.opaque(t.storage_type, t.extension_name, f"{zlib.crc32(pa.schema([('', t)]).serialize()):08x}")
    if _arrow.is_text(t):
        return pa.string()
    if types.is_large_binary(t) or types.is_binary_view(t):
        return pa.binary()
    return pa.date32() if types.is_date(t) else t


def _has_large_integers(column: pa.Array) -> bool:
    extremes: list[int | None] = []

    def note(a: pa.Array, _: Path) -> None:
        if types.is_integer(a.type):
            extremes.extend(pc.min_max(a).as_py().values())

    if "int64" in str(column.type):
        _arrow.rewrite(column, note)
    return any(abs(n or 0) > EXACT_IN_A_FLOAT for n in extremes)


def misfit(parts: Sequence[Data]) -> str:
    """Is given ranks and the contents of their files, in the order of the files' names. Says what would be lost, if anything."""
    (first_rank, first), *others = ((int(rank), pickle.loads(data)) for rank, data in zip(parts[::2], parts[1::2], strict=True))
    for rank, other in others:
        for path, t in other.leaves.items():
            blank = t == pa.null() or path[0] in other.blank
            if path == (_frames.UNNAMED_INDEX,) or blank and any(at[0] == path[0] for at in first.leaves):
                continue
            wide = first.leaves.get(path)
            if wide is None or not _holds(wide, t, path[0] in other.large):
                return (
                    f"rank {rank} wrote the column {'.'.join(path)} as {t}, but the output's first file, of rank {first_rank}, "
                    f"has {f'it as {wide}' if wide else 'no such column'}, and readers take that file's columns for all: "
                    "give every r.write the same columns and types, as with pyarrow.table(..., schema=...)"
                )
    return ""


def _holds(wide: pa.DataType, t: pa.DataType, large: bool) -> bool:
    """Reports whether values of type t are the same when they are read as another."""

    def both(is_kind: Any) -> bool:
        return bool(is_kind(wide) and is_kind(t))

    if both(types.is_signed_integer) or both(types.is_unsigned_integer) or both(types.is_floating):
        return bool(wide.bit_width >= t.bit_width)
    if types.is_integer(t) and types.is_signed_integer(wide):
        return bool(wide.bit_width > t.bit_width or wide == pa.int64() and not large)
    if types.is_integer(t) and types.is_decimal(wide):
        return bool(wide.precision - wide.scale >= DIGITS_OF_AN_INTEGER)
    if both(types.is_decimal):
        return bool(wide.scale >= t.scale and wide.precision - wide.scale >= t.precision - t.scale)
    if both(types.is_time) or both(types.is_timestamp) and (wide.tz is None) == (t.tz is None):
        return DIGITS[wide.unit] >= DIGITS[t.unit]
    return bool(wide == t or types.is_integer(t) and wide == pa.float64() and not large)
