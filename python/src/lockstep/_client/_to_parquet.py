"""Cuts a table in memory into pieces of Parquet, with the types that its own library's file would have.

The cuts, and so the bytes, do not depend on the batches that the rows came in. There is at least one piece.
"""

from __future__ import annotations

import json
import re
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow.pandas_compat import get_logical_type

from lockstep._arrow import _columns, _frames, _layouts
from lockstep._client._answer import Answer
from lockstep._errors import Refused
from lockstep._formats import _libraries

if TYPE_CHECKING:
    import duckdb
    import polars

#: Writes one piece to a path.
Piece: TypeAlias = Callable[[Path], None]

# Its second group is a type within the spelling of another. The first passes over names and values in quotes.
DUCKDB_TYPE = re.compile(r"""("[^"]*"|'[^']*')|\b(TIME WITH TIME ZONE|[A-Z]+)\b(?! )""")
# DuckDB's file would round integers of 128 bits, such as sums. Its stream wraps the largest, and has inner bytes for the others.
CASTS = {"HUGEINT": "DECIMAL(38, 0)", "UHUGEINT": "DECIMAL(38, 0)", "BIGNUM": "VARCHAR", "BIT": "VARCHAR"}
# Only for these does DuckDB write the pieces, since it gives their pages no checksums.
NOT_STREAMED = {"UUID", "JSON", "GEOMETRY", "TIME WITH TIME ZONE", "VARIANT"}
LOST_ORDERS = "lockstep.lost_orders"  # in a footer
DUCKDB_GROUP = 122_880  # rows, as in its own files. It makes one page of each column's.


def cut(table: Any, size: int, scratch: Path) -> Iterator[Piece]:
    """Yields pieces of `size` rows. They may need the directory `scratch` until they are written."""
    notes: dict[str, str] = {}
    if isinstance(table, Answer) and table._files:
        return (partial(_write_bytes, file) for file in table._files)
    if _libraries.is_a(table, "duckdb", "DuckDBPyRelation"):
        table = _frames.from_the_start(table)  # Nor do its positions then count the keys that a join's USING hides.
        notes = _order_notes(table.types)
        kinds = {found[2] for kind in table.types for found in DUCKDB_TYPE.finditer(str(kind))}
        table = _with_casts(table) if kinds & CASTS.keys() else table
        # pyarrow refuses an interval, of which DuckDB's file would drop the microseconds.
        if kinds & NOT_STREAMED and "INTERVAL" not in kinds:
            return _by_duckdb(table, size, scratch / "whole", notes)
    elif _libraries.is_a(table, "polars", "DataFrame"):
        table = _of_polars(table)
    elif _libraries.is_a(table, "pandas", "DataFrame"):  # As in to_parquet, which may keep an index in the metadata alone.
        table = pa.Table.from_pandas(table, preserve_index=any(name is not None for name in table.index.names))
    elif isinstance(table, pa.Table | pa.RecordBatch):
        table = _in_one_order(_without_row_labels(_without_ranges(pa.table(table))))
    return (partial(_write_arrow, rows, notes) for rows in _slices(table, size))


def _write_bytes(file: bytes, path: Path) -> None:
    path.write_bytes(file)


def _without_ranges(table: pa.Table) -> pa.Table:
    """Drops an index that pandas left in the metadata alone. pyarrow keeps that as it moves rows, so it cannot label them."""
    if not (described := table.schema.pandas_metadata):
        return table
    for level in described["index_columns"]:
        is_lost = isinstance(level, dict) and level["name"] is not None and str(level["name"]) not in table.column_names
        if is_lost and len(range(level["start"], level["stop"], level["step"])) == len(table):  # or pandas drops it too
            raise Refused(
                f"the pandas index {level['name']!r} of the table is only in its metadata, which does not follow the rows: give "
                "the frame itself, or make the table with preserve_index=True or from a file written with index=True, "
                "or drop the index with replace_schema_metadata()"
            )
    described["index_columns"] = _frames.index_of(table.schema)
    return table.replace_schema_metadata(table.schema.metadata | {b"pandas": json.dumps(described)})


def _of_polars(frame: polars.DataFrame) -> pa.Table:
    import polars

    for name, kind in frame.schema.items():
        if kind.is_object():
            raise Refused(f"column {name!r} holds Python objects: convert or drop it")
        if "Int128" in re.sub(r"""("[^"]*"|'[^']*')""", "", str(kind)):  # Names and categories are in quotes.
            raise Refused(f"column {name!r} has integers of 128 bits, which cannot be written as Parquet: cast them to Decimal")
    # Its files have these types, where its stream has views. Each chunk would get a dictionary of its own.
    return frame.rechunk().to_arrow(compat_level=polars.CompatLevel.oldest())


def _with_casts(relation: duckdb.DuckDBPyRelation) -> duckdb.DuckDBPyRelation:
    import duckdb

    columns = []
    for number, (name, kind) in enumerate(zip(relation.columns, relation.types, strict=True), 1):
        exact = DUCKDB_TYPE.sub(lambda found: CASTS.get(found[2], found[0]), str(kind))
        columns.append(duckdb.SQLExpression(f"#{number}" if exact == str(kind) else f"#{number}::{exact}").alias(name))
    return relation.select(*columns)


def _order_notes(kinds: list[Any]) -> dict[str, str]:
    """Returns a footer's entries for internal/data/annotation. As text, ENUMs and BIGNUMs do not have their order."""
    notes: dict[str, dict[int, object]] = {}
    for at, leaves in enumerate(map(_leaves, kinds)):
        if any(enums := [leaf.children[0][1] if leaf.id == "enum" else None for leaf in leaves]):
            notes.setdefault("lockstep.enums", {})[at] = enums
        if any(lost := ["bignum" if str(leaf) == "BIGNUM" else "" for leaf in leaves]):
            notes.setdefault(LOST_ORDERS, {})[at] = lost
    return {key: json.dumps(note) for key, note in notes.items()}


def _leaves(kind: Any) -> list[Any]:
    if kind.id in ("struct", "list", "array", "map"):
        return [leaf for _, child in kind.children if not isinstance(child, int) for leaf in _leaves(child)]
    return [kind]


def _quoted(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def _option(name: str, entries: dict[str, str]) -> str:
    """Spells one for DuckDB's COPY, unless it is empty."""
    spelled = ", ".join(f"{_quoted(key)}: {_quoted(text)}" for key, text in entries.items())
    return f", {name} {{{spelled}}}" if entries else ""


def _by_duckdb(relation: duckdb.DuckDBPyRelation, size: int, whole: Path, notes: dict[str, str]) -> Iterator[Piece]:
    """Runs the relation once. Its threads decide where that file's row groups end, so the pieces are copied from it."""
    import duckdb

    def write(first: int, path: Path) -> None:
        with duckdb.connect(config={"threads": 1}) as db:
            db.read_parquet(str(whole), hive_partitioning=False).limit(size, first).create_view("piece")
            db.execute(f"COPY piece TO {_quoted(str(path))} (FORMAT parquet, ROW_GROUP_SIZE {2 * size}{options})")

    size = min(size, DUCKDB_GROUP)
    relation.write_parquet(str(whole))
    with duckdb.connect() as db:
        written = db.read_parquet(str(whole), hive_partitioning=False)
        count, names = len(written), written.columns  # It has renamed those that had one name.
    # It would shred each piece's variants by that piece's values.
    unshredded = {name: "NULL" for name, kind in zip(names, relation.types, strict=True) if str(kind) == "VARIANT"}
    options = _option("KV_METADATA", notes) + _option("SHREDDING", unshredded)
    for first in range(0, max(count, 1), size):
        yield partial(write, first)


def _slices(stream: object, size: int) -> Iterator[pa.Table]:
    reader = pa.RecordBatchReader.from_stream(stream)
    held: list[pa.RecordBatch] = []
    rows = 0
    for batch in reader:
        while len(batch) > 0:
            held.append(batch[: size - rows % size])
            batch, rows = batch[len(held[-1]) :], rows + len(held[-1])
            if rows % size == 0:
                yield pa.Table.from_batches(held)
                held = []
    if rows == 0 and isinstance(stream, Iterator):
        raise Refused("the reader has no rows, as after an earlier call has read it: open it again, or give an empty table")
    if held or rows == 0:
        yield pa.Table.from_batches(held, reader.schema)


def _write_arrow(rows: pa.Table, notes: dict[str, str], path: Path) -> None:
    rows = rows.replace_schema_metadata(notes) if notes else _in_one_order(_without_row_labels(rows))
    for at, column in enumerate(rows.schema):
        t = column.type
        if pa.types.is_dictionary(t) and isinstance(t.value_type, pa.ExtensionType):  # As from pandas.cut. No cast does it.
            values = pa.chunked_array([chunk.dictionary_decode() for chunk in rows[at].chunks], t.value_type)
            rows = rows.set_column(at, column.with_type(t.value_type), values)
        elif (writable := _writable(column)).type != t:
            rows = rows.set_column(at, writable, rows[at].cast(writable.type))
    pq.write_table(rows.combine_chunks(), path, write_page_checksum=True)


def _in_one_order(rows: pa.Table) -> pa.Table:
    """Gives the chunks of each ordered categorical the same categories. Notes in the metadata where a file loses the order."""
    lost = {}
    for at, name in enumerate(rows.column_names):
        column = rows.select([at])
        if not (orders := _columns.orders_of(column)):
            continue
        try:
            column = _columns.in_one_order(column, orders)
            rows = rows.set_column(at, column.field(0), column[0])
            paths = {path for path, entries in _columns.orders_of(column) if not _is_order_kept(_layouts.deserialize(entries))}
        except (TypeError, pa.ArrowNotImplementedError):  # They have no one order, or pyarrow cannot merge such values.
            paths = {path for path, entries in orders if not _ascends(_layouts.deserialize(entries))}
        if paths:
            lost[at] = _lost_leaves(column[0].type, (name,), paths)
    if not lost:
        return rows
    return rows.replace_schema_metadata({LOST_ORDERS.encode(): json.dumps(lost)} | (rows.schema.metadata or {}))


def _lost_leaves(t: pa.DataType, path: _layouts.Path, lost: set[_layouts.Path]) -> list[str]:
    """Returns the note for each leaf of a type. As in `_layouts.rewrite`, a path names only the members of structs."""
    if isinstance(t, pa.BaseExtensionType):
        return _lost_leaves(t.storage_type, path, lost)
    if pa.types.is_dictionary(t):
        return _lost_leaves(t.value_type, path, lost)
    if t.num_fields == 0:
        return ["categories" if path in lost else ""]
    has_steps = pa.types.is_struct(t) and path not in lost
    parts = map(t.field, range(t.num_fields))
    return [note for part in parts for note in _lost_leaves(part.type, (*path, part.name) if has_steps else path, lost)]


def _is_order_kept(categories: pa.Array) -> bool:
    return _has_dictionary(categories) or _ascends(categories)


def _has_dictionary(categories: pa.Array) -> bool:
    """pyarrow writes only these as a dictionary page in their own order."""
    return _layouts.is_text(categories.type) or categories.type in (pa.binary(), pa.large_binary())


def _ascends(categories: pa.Array) -> bool:
    """Reports whether they are numbers, times or intervals in their natural order."""
    values = categories.storage if isinstance(categories, pa.ExtensionArray) else categories
    return not _has_dictionary(values) and bool(values == values.sort())


def _without_row_labels(rows: pa.Table) -> pa.Table:
    """Drops an index of pandas that has no name, such as the row numbers that a filter leaves. A named one is a column."""
    if not (described := rows.schema.pandas_metadata):
        return rows
    index = _frames.index_of(rows.schema)
    labels = [entry for entry in described["columns"] if entry["name"] is None and entry.get("field_name") in index]
    unnamed = [entry["field_name"] for entry in labels]
    described["columns"] = [entry for entry in described["columns"] if entry not in labels and _is_usable(entry, rows.schema)]
    described["index_columns"] = [
        level for level in described["index_columns"] if (level not in unnamed if isinstance(level, str) else level["name"])
    ]
    return rows.drop_columns(unnamed).replace_schema_metadata(rows.schema.metadata | {b"pandas": json.dumps(described)})


def _is_usable(entry: dict[str, Any], schema: pa.Schema) -> bool:
    """pandas casts a column to the dtype in its entry, though pyarrow may have replaced it, and cannot parse every one."""
    name = entry.get("field_name", entry["name"])
    if schema.names.count(name) != 1 or "<" in entry["numpy_type"] or entry["numpy_type"].startswith("fixed_size"):
        return False
    kind = schema.field(name).type
    return bool(entry["pandas_type"] == get_logical_type(kind)) and _has_dtype(kind, entry)


def _has_dtype(kind: pa.DataType, entry: dict[str, Any]) -> bool:
    """Tells apart the dtypes that share a logical type, such as all units and zones, or periods and durations."""
    dtype: str = entry["numpy_type"]
    if dtype == "object" and entry["pandas_type"] != "datetimetz":  # It asks for no cast.
        return True
    if dtype.startswith("str"):
        return _layouts.is_text(kind)
    if dtype.endswith("[pyarrow]"):
        return dtype == f"{kind}[pyarrow]"
    if pa.types.is_timestamp(kind):
        return dtype.startswith(f"datetime64[{kind.unit}") and (entry.get("metadata") or {}).get("timezone") == kind.tz
    if pa.types.is_duration(kind):
        return dtype == f"timedelta64[{kind.unit}]"
    if dtype.startswith(("timedelta", "period", "interval")):
        return getattr(kind, "extension_name", "").startswith("pandas.") and dtype == str(kind.to_pandas_dtype())
    return True


def _writable(column: pa.Field) -> pa.Field:
    """Gives dictionaries a type in which pyarrow can merge those of several batches, and write them."""
    t = column.type
    if pa.types.is_dictionary(t):
        # Polars' index is wide enough for all of its categories, and it reads nested ones with no other.
        is_kept = t.index_type.bit_width >= 32 or any(key.startswith(b"_PL_") for key in column.metadata or {})
        values = pa.large_string() if t.value_type == pa.string_view() else t.value_type
        t = pa.dictionary(t.index_type if is_kept else pa.int32(), values, t.ordered)
    elif pa.types.is_struct(t):
        t = pa.struct(map(_writable, t))
    elif pa.types.is_map(t):
        t = pa.map_(_writable(t.key_field), _writable(t.item_field), t.keys_sorted)
    elif pa.types.is_list(t):
        t = pa.list_(_writable(t.value_field))
    elif pa.types.is_large_list(t):
        t = pa.large_list(_writable(t.value_field))
    elif pa.types.is_fixed_size_list(t):
        t = pa.list_(_writable(t.value_field), t.list_size)
    return column.with_type(t)
