"""Puts Arrow's rarer layouts into ones from which pyarrow can take rows, and which it can concatenate."""

import operator
from collections.abc import Callable, Iterator
from typing import TypeAlias

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from lockstep._arrow import _enums

# Where an array lies in a column: the names of the struct members on the way.
Path: TypeAlias = tuple[str, ...]
# Returns an array in another layout, or None if it has nothing against the array's outermost one.
Rule: TypeAlias = Callable[[pa.Array, Path], pa.Array | None]
# How many digits after a second's point each unit of time has.
UNIT_DIGITS = {"s": 0, "ms": 3, "us": 6, "ns": 9}


def without_views(table: pa.Table) -> pa.Table:
    """Makes views and run-end encoded arrays plain, at any depth."""
    return rewrite_table(table, _unview)


def rewrite_table(table: pa.Table, rule: Rule) -> pa.Table:
    for i, field in enumerate(table.schema):
        if (plain := rewritten(field.type, rule)) != field.type:
            chunks = [rewrite(chunk, rule) for chunk in table[i].chunks]
            table = table.set_column(i, field.with_type(plain), pa.chunked_array(chunks, plain))
    return table


def unsliced(a: pa.Array) -> pa.Array:
    """Copies a nested array so that no part of it has an offset, which pyarrow's `take` counts twice in fixed-size lists."""
    t = a.type.storage_type if isinstance(a, pa.ExtensionArray) else a.type
    return pa.concat_arrays([a]) if t.num_fields else a


def take(a: pa.Array, indices: pa.Array) -> pa.Array:
    return unsliced(a).take(indices)


def serialize(a: pa.Array) -> bytes:
    sink, batch = pa.BufferOutputStream(), pa.record_batch({"": pa.concat_arrays([a])})
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def deserialize(data: bytes) -> pa.Array:
    return pa.ipc.open_stream(data).read_next_batch()[0]


def is_text(t: pa.DataType) -> bool:
    return bool(types.is_string(t) or types.is_large_string(t) or types.is_string_view(t))


def leaves(t: pa.DataType, path: Path = ()) -> dict[Path, pa.DataType]:
    """Returns the types of the single values in a type."""
    if types.is_dictionary(t) or types.is_run_end_encoded(t):
        return leaves(t.value_type, path)
    if types.is_map(t):
        return leaves(t.key_type, (*path, "key")) | leaves(t.item_type, (*path, "value"))
    if types.is_struct(t):
        return {at: leaf for member in t for at, leaf in leaves(member.type, (*path, member.name)).items()}
    return leaves(t.field(0).type, (*path, "element")) if t.num_fields == 1 else {path: t}


def places(a: pa.Array, path: Path) -> Iterator[tuple[Path, pa.Array]]:
    """Yields an array and all that lie in it, down to the places that `leaves` names. Of a dictionary, the entries in use."""
    t = a.type
    if types.is_dictionary(t):
        yield from places(take(a.dictionary, pc.unique(a.indices)), path)
        return
    yield path, a
    if types.is_struct(t):
        for member, values in zip(t, a.flatten(), strict=True):
            yield from places(values, (*path, member.name))
    elif types.is_map(t):
        for name, values in zip(("key", "value"), flatten(a)[1].flatten(), strict=True):
            yield from places(values, (*path, name))
    elif t.num_fields == 1:
        yield from places(flatten(a)[1], (*path, "element"))


def flatten(lists: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Returns the offsets, from 0, and the elements of any kind of lists or of maps. A NULL has no elements."""
    if types.is_map(lists.type):
        lists = pa.ListArray.from_buffers(
            pa.list_(lists.type.field(0)), len(lists), lists.buffers()[:2], offset=lists.offset, children=[lists.values]
        )
    lengths = pc.list_value_length(lists).cast(pa.int64()).fill_null(0)
    offsets = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)])
    # If there are no elements, Arrow makes a new array, which it cannot do with an extension type in a struct.
    return offsets, pc.list_flatten(lists) if offsets[-1].as_py() else lists.values[:0]


def _unview(a: pa.Array, _: Path) -> pa.Array | None:
    if types.is_string_view(a.type):
        return a.cast(pa.large_string())
    if types.is_binary_view(a.type):
        return a.cast(pa.large_binary())
    if types.is_list_view(a.type) or types.is_large_list_view(a.type):
        return pa.LargeListArray.from_arrays(*flatten(a), mask=a.is_null())  # A cast loses elements.
    if types.is_run_end_encoded(a.type):
        runs = pa.RunEndEncodedArray.from_arrays(a.run_ends, pa.array(range(len(a.run_ends)), pa.int64()))
        return take(rewrite(a.values, _unview), pc.run_end_decode(runs.slice(a.offset, len(a))))
    if types.is_dictionary(a.type) and types.is_float16(a.type.value_type):
        return decode(a)  # Arrow changes the entries when it merges two of these.
    return decode(a) if _breaks_a_stream(a.type) else None


def _breaks_a_stream(t: pa.DataType) -> bool:
    """Arrow writes a dictionary of an extension type, or of dictionaries, and then reads other values back or none."""
    return bool(types.is_dictionary(t) and (isinstance(t.value_type, pa.BaseExtensionType) or types.is_dictionary(t.value_type)))


def can_stream(t: pa.DataType) -> bool:
    if isinstance(t, pa.BaseExtensionType):
        return can_stream(t.storage_type)
    if types.is_dictionary(t):
        return not _breaks_a_stream(t) and can_stream(t.value_type)
    return all(can_stream(t.field(i).type) for i in range(t.num_fields))


def decode(a: pa.Array, _: Path = ()) -> pa.Array | None:
    return take(a.dictionary, a.indices) if types.is_dictionary(a.type) else None


def decode_unordered(a: pa.Array, _: Path) -> pa.Array | None:
    return None if types.is_dictionary(a.type) and a.type.ordered else decode(a)


def rewritten(t: pa.DataType, rule: Rule) -> pa.DataType:
    return rewrite(pa.nulls(0, t), rule).type


def rewrite(a: pa.Array, rule: Rule, path: Path = ()) -> pa.Array:
    """Applies a rule at every depth but inside a union or a run-end encoding. Returns the array itself if it changes nothing."""
    t = a.type
    if (changed := rule(a, path)) is not None:
        return rewrite(changed, rule, path)
    if isinstance(a, pa.ExtensionArray):
        storage = rewrite(a.storage, rule, path)
        return a if storage.type == t.storage_type else storage
    if types.is_dictionary(t):
        entries = rewrite(old := a.dictionary, rule, path)
        return a if entries is old else pa.DictionaryArray.from_arrays(a.indices, entries, ordered=t.ordered)
    if t.num_fields == 0 or types.is_union(t) or types.is_run_end_encoded(t):
        return a
    if types.is_struct(t):
        before = [a.field(i) for i in range(t.num_fields)]
        members = [rewrite(member, rule, (*path, field.name)) for field, member in zip(t, before, strict=True)]
        if all(map(operator.is_, before, members)):
            return a
        fields = [field.with_type(member.type) for field, member in zip(t, members, strict=True)]
        return pa.StructArray.from_arrays(members, fields=fields, mask=a.is_null())
    offsets, old = flatten(a)
    new = rewrite(old, rule, path)
    if new is old:
        return a
    if types.is_map(t):
        lists = pa.MapArray.from_arrays(offsets.cast(pa.int32()), new.field(0), new.field(1), mask=a.is_null())
    else:
        element = pa.field("item", new.type, metadata=_enums.note_of(t.field(0)))
        lists = pa.LargeListArray.from_arrays(offsets, new, pa.large_list(element), mask=a.is_null())
    return lists.cast(t) if new.type == old.type and not types.is_list_view(t) and not types.is_large_list_view(t) else lists
