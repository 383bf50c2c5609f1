"""Puts Arrow's rarer layouts into ones from which pyarrow can take rows, and which it can concatenate."""

from collections.abc import Callable, Sequence
from typing import TypeAlias

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

# Returns an array in another layout, or None if it has nothing against the array's outermost one.
Rule: TypeAlias = Callable[[pa.Array], pa.Array | None]


def without_views(table: pa.Table) -> pa.Table:
    """Makes views and run-end encoded arrays plain, at any depth."""
    for i in range(table.num_columns):
        table = _rewrite_column(table, i, _unview)
    return table


def without_differing_dictionaries(tables: Sequence[pa.Table]) -> list[pa.Table]:
    """Decodes the dictionaries in each column that does not have one type in all the tables."""
    kinds = {(column.name, column.type) for table in tables for column in table.schema}
    names = [name for name, _ in kinds]
    result = []
    for table in tables:
        for i, name in enumerate(table.column_names):
            if names.count(name) > 1:
                table = _rewrite_column(table, i, _decode)
        result.append(table)
    return result


def flatten(lists: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Returns the offsets, from 0, and the elements of any kind of lists or of maps. A NULL has no elements."""
    if types.is_map(lists.type):
        lists = lists.cast(pa.list_(lists.type.field(0)))
    lengths = pc.list_value_length(lists).cast(pa.int64()).fill_null(0)
    return pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)]), pc.list_flatten(lists)


def _unview(a: pa.Array) -> pa.Array | None:
    if types.is_string_view(a.type):
        return a.cast(pa.large_string())
    if types.is_binary_view(a.type):
        return a.cast(pa.large_binary())
    if types.is_list_view(a.type) or types.is_large_list_view(a.type):
        return pa.LargeListArray.from_arrays(*flatten(a), mask=a.is_null())  # A cast loses elements.
    if types.is_run_end_encoded(a.type):
        runs = pa.RunEndEncodedArray.from_arrays(a.run_ends, pa.array(range(len(a.run_ends)), pa.int64()))
        return _rewrite(a.values, _unview).take(pc.run_end_decode(runs.slice(a.offset, len(a))))
    if types.is_dictionary(a.type) and isinstance(a.type.value_type, pa.BaseExtensionType):
        return a.dictionary.take(a.indices)  # Arrow cannot read such a stream back.
    return None


def _decode(a: pa.Array) -> pa.Array | None:
    return a.dictionary.take(a.indices) if types.is_dictionary(a.type) else None


def _rewrite_column(table: pa.Table, i: int, rule: Rule) -> pa.Table:
    field = table.field(i)
    rewritten = _rewrite(pa.nulls(0, field.type), rule).type
    if rewritten == field.type:
        return table
    chunks = [_rewrite(chunk, rule) for chunk in table[i].chunks]
    return table.set_column(i, field.with_type(rewritten), pa.chunked_array(chunks, rewritten))


def _rewrite(a: pa.Array, rule: Rule) -> pa.Array:
    """Applies a rule at every depth but inside a union."""
    t = a.type
    if (changed := rule(a)) is not None:
        return _rewrite(changed, rule)
    if isinstance(a, pa.ExtensionArray):
        storage = _rewrite(a.storage, rule)
        return a if storage.type == t.storage_type else storage
    if types.is_dictionary(t):
        return pa.DictionaryArray.from_arrays(a.indices, _rewrite(a.dictionary, rule), ordered=t.ordered)
    if t.num_fields == 0 or types.is_union(t):
        return a
    if types.is_struct(t):
        members = [_rewrite(a.field(i), rule) for i in range(t.num_fields)]
        fields = [field.with_type(member.type) for field, member in zip(t, members, strict=True)]
        return pa.StructArray.from_arrays(members, fields=fields, mask=a.is_null())
    offsets, old = flatten(a)
    new = _rewrite(old, rule)
    if new.type == old.type:
        return a
    if types.is_map(t):
        return pa.MapArray.from_arrays(offsets.cast(pa.int32()), new.field(0), new.field(1), mask=a.is_null())
    return pa.LargeListArray.from_arrays(offsets, new, mask=a.is_null())
