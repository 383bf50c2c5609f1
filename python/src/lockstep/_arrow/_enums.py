"""Polars notes an enum's values in its field. Before 1.32 it still takes the dictionary for them, so that must have them all."""

import functools

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

KEYS = b"_PL_ENUM_VALUES", b"_PL_ENUM_VALUES2"


def in_order(table: pa.Table) -> pa.Table:
    """Gives each enum, at any depth, a dictionary with its values in their order."""
    for i, field in enumerate(table.schema):
        if has_one(field):
            chunks = [_in_order(chunk, field) for chunk in table[i].chunks or [pa.nulls(0, field.type)]]
            table = table.set_column(i, field, pa.chunked_array(chunks, field.type))
    return table


def note_of(field: pa.Field) -> dict[bytes, bytes] | None:
    return {key: field.metadata[key] for key in KEYS if key in (field.metadata or ())} or None


def _noted(field: pa.Field) -> bytes:
    """Only Polars itself gives views, and they are in order."""
    is_text = types.is_dictionary(field.type) and field.type.value_type in (pa.string(), pa.large_string())
    return next(iter(note.values())) if is_text and (note := note_of(field)) else b""


def has_one(field: pa.Field) -> bool:
    t = field.type
    can_descend = not types.is_union(t) and not types.is_run_end_encoded(t)
    return bool(_noted(field)) or can_descend and any(has_one(t.field(i)) for i in range(t.num_fields))


def _in_order(a: pa.Array, field: pa.Field) -> pa.Array:
    t = a.type
    if not has_one(field):
        return a
    if types.is_struct(t):
        return pa.StructArray.from_arrays([_in_order(a.field(i), m) for i, m in enumerate(t)], fields=list(t), mask=a.is_null())
    if t.num_fields:
        elements = _in_order(a.values, t.field(0))
        return pa.Array.from_buffers(t, len(a), a.buffers()[: t.num_buffers], offset=a.offset, children=[elements])
    if a.dictionary == (values := _values(_noted(field), t.value_type)):
        return a
    places = pc.index_in(a.dictionary, values)
    has_room = len(values) <= 2 ** (t.index_type.bit_width - types.is_signed_integer(t.index_type))
    if places.null_count or not has_room:  # The column was replaced, and has kept the note.
        return a
    return pa.DictionaryArray.from_arrays(places.cast(t.index_type).take(a.indices), values, ordered=t.ordered)


@functools.lru_cache
def _values(noted: bytes, t: pa.DataType) -> pa.Array:
    """Each follows its length and a semicolon."""
    values, at = [], 0
    while at < len(noted):
        start = noted.index(b";", at) + 1
        at = start + int(noted[at : start - 1])
        values.append(noted[start:at])
    return pa.array(values, t)
