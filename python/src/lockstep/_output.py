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

from lockstep import _arrow, _columns, _frames
from lockstep._arrow import Path
from lockstep._keys import DIGITS
from lockstep._worker import Data, Part

DIGITS_OF_AN_INTEGER, DIGITS_OF_32_BITS, MOST_DIGITS = 20, 9, 76
NUMBERS = [pa.type_for_alias(name) for name in ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8")]


class _Contents(NamedTuple):
    """What decides whether a file can be read with another's columns. It says little, so that many files have the same."""

    leaves: dict[Path, pa.DataType]
    #: The columns with no value but NULL.
    blank: list[str]
    #: Which of `_alternatives` hold all the values in a place, a bit for each.
    fits: dict[Path, int]
    #: The digits that decimals need before and after the point.
    digits: dict[Path, tuple[int, int]]
    #: The entries of ordered dictionaries of text. Parquet keeps no others.
    orders: list[tuple[Path, list[str]]]


def file_of(value: Any) -> tuple[int, list[Part]]:
    """Returns a table's rows, and the parts of the call that writes it: the file, its types, and its contents."""
    table = _frames.as_table(value)
    try:
        table, file = _written(table)
    except pa.ArrowNotImplementedError:  # as for Polars's categories, and its strings in a struct
        table, file = _written(_arrow.without_views(table))
    orders = [(path, _arrow.deserialize(entries)) for path, entries in _columns.orders_of(table)]
    words = [(path, entries.to_pylist()) for path, entries in orders if _arrow.is_text(entries.type)]
    contents = _Contents({}, [], {}, {}, words)
    for name, column in zip(table.column_names, table.columns, strict=True):
        contents.leaves.update({path: _plain(t) for path, t in _arrow.leaves(column.type, (name,)).items()})
        if column.null_count == len(column):
            contents.blank.append(name)
        for chunk in column.chunks:
            for path, values in _arrow.leaf_values(chunk, (name,)):
                contents.fits[path] = contents.fits.get(path, ~0) & _fits(values)
                if types.is_decimal(values.type):
                    contents.digits[path] = _digits(values, *contents.digits.get(path, (0, 0)))
    kinds = sorted((path, str(t)) for path, t in contents.leaves.items() if path != (_frames.UNNAMED_INDEX,))
    return table.num_rows, [[file], [json.dumps([kinds, contents.orders]).encode()], [pickle.dumps(contents)]]


def _written(table: pa.Table) -> tuple[pa.Table, pa.Buffer]:
    file = pa.BufferOutputStream()
    for i, field in enumerate(table.schema):
        if "dictionary<" in str(field.type):
            changed = _arrow.rewrite_table(table.select([i]), _readable_dictionary)
            table = table.set_column(i, changed.field(0), changed[0])
    pq.write_table(table, file)
    return table, file.getvalue()


def _readable_dictionary(a: pa.Array, _: Path) -> pa.Array | None:
    if not types.is_dictionary(a.type):
        return None
    if types.is_duration(a.type.value_type):
        return _arrow.decode(a)  # It would be read back as bare numbers.
    if a.type.index_type.bit_width < pa.int32().bit_width:  # Other files may have more entries than this one can number.
        return pa.DictionaryArray.from_arrays(a.indices.cast(pa.int32()), a.dictionary, ordered=a.type.ordered)
    return None


def _alternatives(t: pa.DataType) -> list[pa.DataType]:
    """Returns the types whose fitness depends on the values, as when pandas makes floats of integers because one is NULL."""
    if types.is_timestamp(t):
        return [pa.timestamp(unit, t.tz) for unit in DIGITS]
    return NUMBERS if types.is_integer(t) or types.is_floating(t) or types.is_decimal(t) else []


def _fits(values: pa.Array) -> int:
    alternatives = _alternatives(values.type)
    if types.is_floating(values.type) or types.is_decimal(values.type):
        if not _casts(values, pa.int64()):
            return 0
        values = values.cast(pa.int64())
    if types.is_integer(values.type):
        values = pa.array(pc.min_max(values).as_py().values(), values.type)
    return sum(1 << n for n, t in enumerate(alternatives) if _casts(values, t))


def _digits(decimals: pa.Array, before: int, after: int) -> tuple[int, int]:
    """Returns the digits that the values need before and after the point, or those given if they are more."""
    scale = decimals.type.scale
    decimals = decimals.cast(pa.decimal256(MOST_DIGITS, scale))
    while scale > after and _casts(decimals, pa.decimal256(MOST_DIGITS, scale - 1)):
        scale -= 1
    largest = max(abs(int(end or 0)) for end in pc.min_max(decimals).as_py().values())
    return max(before, len(str(largest).lstrip("0"))), max(after, scale)


def _casts(values: pa.Array, t: pa.DataType) -> bool:
    try:
        values.cast(t)
    except pa.ArrowException:
        return False
    return True


def _plain(t: pa.DataType) -> pa.DataType:
    """Returns one type for all that Parquet stores alike."""
    if isinstance(t, pa.BaseExtensionType):  # Its name leaves out its parameters, and its class may not be picklable.
        return pa.opaque(t.storage_type, t.extension_name, f"{zlib.crc32(pa.schema([('', t)]).serialize()):08x}")
    if _arrow.is_text(t):
        return pa.string()
    if types.is_large_binary(t) or types.is_binary_view(t):
        return pa.binary()
    if types.is_timestamp(t) and t.unit == "s":
        return pa.timestamp("ms", t.tz)
    return pa.date32() if types.is_date(t) else t


def misfit(parts: Sequence[Data]) -> str:
    """Is given ranks and the contents of their files, in the order of the files' names. Says what would be lost, if anything."""
    (first_rank, first), *others = ((int(rank), pickle.loads(data)) for rank, data in zip(parts[::2], parts[1::2], strict=True))
    for rank, other in others:
        for path, t in other.leaves.items():
            blank = path[:1] if path[0] in other.blank else path if t == pa.null() else ()
            if path == (_frames.UNNAMED_INDEX,) or blank and any(at[: len(blank)] == blank for at in first.leaves):
                continue
            wide = first.leaves.get(path)
            if wide is None or not _holds(wide, t, other.fits.get(path, 0), other.digits.get(path)):
                return (
                    f"rank {rank} wrote the column {'.'.join(path)} as {t}, but the output's first file, of rank {first_rank}, "
                    f"has {f'it as {wide}' if wide else 'no such column'}, and readers take that file's columns for all: "
                    "give every r.write the same columns and types, as with pyarrow.table(..., schema=...)"
                )
    orders: dict[Path, list[pa.Array]] = {path: [] for path, _ in first.orders}
    for contents in (first, *(other for _, other in others)):
        for path, entries in contents.orders:
            orders.get(path, []).append(pa.array(entries, pa.large_string()))
    for path, found in orders.items():
        if not _columns.merge_in_order(path, found):
            return f"the ordered categories of column {path[0]!r} differ between the output's files: give every r.write the same"
    return ""


def _holds(wide: pa.DataType, t: pa.DataType, fits: int, digits: tuple[int, int] | None) -> bool:
    """Reports whether a file's values of type t are the same when they are read as another."""

    def both(is_kind: Any) -> bool:
        return bool(is_kind(wide) and is_kind(t))

    if both(types.is_timestamp) and wide.tz and t.tz:
        wide = pa.timestamp(wide.unit, t.tz)
    if wide == t or any(fits >> n & 1 for n, other in enumerate(_alternatives(t)) if other == wide):
        return True
    if types.is_integer(t) and types.is_decimal(wide):
        return bool(wide.precision - wide.scale >= DIGITS_OF_AN_INTEGER)
    if both(types.is_decimal):
        before, after = digits or (t.precision - t.scale, t.scale)
        if wide.bit_width == pa.int32().bit_width and (before or after) and before + t.scale > DIGITS_OF_32_BITS:
            return False  # pyarrow narrows such values before it rescales them, and reads them as 0.
        return bool(wide.scale >= after and wide.precision - wide.scale >= before)
    if both(types.is_time):
        return DIGITS[wide.unit] >= DIGITS[t.unit]
    return both(types.is_floating) and bool(wide.bit_width >= t.bit_width)
