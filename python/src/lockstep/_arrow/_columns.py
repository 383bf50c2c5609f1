"""One schema for tables whose types were inferred apart, each from its own values."""

from __future__ import annotations

import contextlib
import graphlib
import itertools
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from lockstep._arrow import _frames, _layouts
from lockstep._arrow._layouts import Path


class Columns(NamedTuple):
    """What other ranks must know of a table. Equal ones need to travel only once."""

    serialized: bytes
    #: The columns with no value but NULL. Their types were guessed from nothing, and have no say.
    blank: tuple[str, ...]
    has_rows: bool

    @staticmethod
    def of(table: pa.Table) -> Columns:
        blank = tuple(name for name, c in zip(table.column_names, table.columns, strict=True) if c.null_count == len(c))
        return Columns(table.schema.serialize().to_pybytes(), blank, table.num_rows > 0)

    def schema(self) -> pa.Schema:
        return pa.ipc.read_schema(pa.py_buffer(self.serialized))


def widen(tables: Iterable[Columns]) -> pa.Schema:
    """Returns a schema with the columns of all tables."""
    tables = sorted(tables, key=lambda table: not table.has_rows)
    schemas = [table.schema() for table in tables]
    if all(schema.equals(schemas[0], check_metadata=True) for schema in schemas):
        return schemas[0]
    if any(len(set(schema.names)) < len(schema) for schema in schemas):
        if all(schema == schemas[0] for schema in schemas):
            return schemas[0]
        raise TypeError("the tables' columns differ, and cannot be matched, since a table has two of one name")
    found: dict[str, list[tuple[pa.Field, bool]]] = {}
    for table, schema in zip(tables, schemas, strict=True):
        blank = set(table.blank)
        for field in schema:
            found.setdefault(field.name, []).append((field, field.name in blank))
    fields = []
    for versions in found.values():
        typed = [field for field, _ in versions if field.type != pa.null()] or [versions[0][0]]
        field = _widen_field([field for field, blank in versions if not blank] or typed[:1])
        fields.append(field.with_nullable(len(versions) < len(tables) or any(f.nullable for f, _ in versions)))
    return _frames.described_for_all(pa.schema(fields, schemas[0].metadata), schemas)


def _widen_field(fields: Sequence[pa.Field]) -> pa.Field:
    wide = fields[0]
    if any(field.type != wide.type for field in fields):
        plain = [pa.schema([field.with_type(_layouts.rewritten(field.type, _layouts.decode_unordered))]) for field in fields]
        wide = pa.unify_schemas(plain, promote_options="permissive").field(0)
    # Polars keeps an enumeration's members there.
    return wide if all(field.metadata == wide.metadata for field in fields) else wide.remove_metadata()


def conform(table: pa.Table, schema: pa.Schema, hashes: Any) -> pa.Table:
    """Returns a table's values in a wider schema, or raises if one of them would change."""
    if table.schema == schema:
        return pa.Table.from_arrays(table.columns, schema=schema)
    columns = []
    for field in schema:
        old = table[field.name] if field.name in table.column_names else pa.nulls(table.num_rows)
        if old.type == field.type:
            columns.append(old)
        elif old.null_count == len(old):
            columns.append(pa.nulls(len(old), field.type))
        else:
            new = [_layouts.rewrite(chunk, _layouts.decode_unordered) for chunk in map(_layouts.unsliced, old.chunks)]
            new = [chunk.cast(field.type) for chunk in new]
            # Arrow's safe cast still rounds decimals to floats. Hashes depend on the exact values alone.
            same = all(hashes(a) == hashes(b) for a, b in zip(old.chunks, new, strict=True))
            leaves = _layouts.leaves(field.type)
            if not same or any(
                _layouts.is_text(t) and not _layouts.is_text(leaves[path]) for path, t in _layouts.leaves(old.type).items()
            ):
                raise TypeError(
                    f"column {field.name!r} is {old.type} here, and other ranks' {field.type} would change its values"
                )
            columns.append(pa.chunked_array(new, field.type))
    return pa.Table.from_arrays(columns, schema=schema)


def orders_of(table: pa.Table) -> tuple[tuple[Path, bytes], ...]:
    """Returns the entries of each ordered dictionary in a table, with its place."""
    found: dict[tuple[Path, bytes], None] = {}

    def note(a: pa.Array, path: Path) -> None:
        if _is_ordered(a) and a.null_count < len(a):
            found[path, _layouts.serialize(a.dictionary)] = None

    for name, column in zip(table.column_names, table.columns, strict=True):
        for chunk in column.chunks if "ordered=1" in str(column.type) else []:
            _layouts.rewrite(chunk, note, (name,))
    return tuple(found)


def in_one_order(table: pa.Table, orders: Iterable[tuple[Path, bytes]]) -> pa.Table:
    """Gives ordered dictionaries the entries of all ranks. Arrow would merge them in the order in which they arrive."""
    by_path: dict[Path, list[pa.Array]] = {}
    for path, entries in orders:
        by_path.setdefault(path, []).append(_layouts.deserialize(entries))
    common: dict[Path, pa.Array] = {}

    def reorder(a: pa.Array, path: Path) -> pa.Array | None:
        if not _is_ordered(a) or len(by_path.get(path, [])) < 2:
            return None
        if path not in common:
            common[path] = _common_order(path, [entries.cast(a.type.value_type) for entries in by_path[path]])
        index = a.type.index_type if len(common[path]) < 2 ** (a.type.index_type.bit_width - 1) else pa.int32()
        if a.dictionary == common[path] and index == a.type.index_type:
            return None
        indices = pc.index_in(a.dictionary, common[path]).take(a.indices).cast(index)
        return pa.DictionaryArray.from_arrays(indices, common[path], ordered=True)

    for i, name in enumerate(table.column_names):
        if any(path[0] == name and len(entries) > 1 for path, entries in by_path.items()):
            chunks = [_layouts.rewrite(chunk, reorder, (name,)) for chunk in table[i].chunks or [pa.nulls(0, table[i].type)]]
            table = table.set_column(i, table.field(i).with_type(chunks[0].type), pa.chunked_array(chunks))
    return table


def merge_in_order(path: Path, orders: Sequence[pa.Array]) -> bool:
    """Reports whether ordered dictionaries keep their meaning if each only adds its new entries at the end, as readers do."""
    merged = pa.concat_arrays(orders).unique()
    if all(order == order.sort() for order in (merged, *orders)):
        return True
    try:
        return bool(merged == _common_order(path, orders))
    except TypeError:
        return False


def _is_ordered(a: pa.Array) -> bool:
    return bool(types.is_dictionary(a.type) and a.type.ordered)


def _common_order(path: Path, orders: Sequence[pa.Array]) -> pa.Array:
    """Returns the one order that agrees with all. If they leave it open, numbers and times keep their own; words have none."""
    entries = pa.concat_arrays(orders).unique()
    sorter = graphlib.TopologicalSorter[int]({n: [] for n in range(len(entries))})
    for order in orders:
        for earlier, later in itertools.pairwise(pc.index_in(order.unique(), entries).to_pylist()):
            sorter.add(later, earlier)
    places: list[int] = []
    with contextlib.suppress(graphlib.CycleError):
        sorter.prepare()
        while len(ready := sorter.get_ready()) == 1:
            places += ready
            sorter.done(*ready)
    if len(places) == len(entries):
        return entries.take(places)
    if not _layouts.is_text(entries.type) and all(order == order.sort() for order in orders):
        return entries.sort()
    raise TypeError(f"the ordered categories of column {path[0]!r} differ between the tables: give all of them the same")
