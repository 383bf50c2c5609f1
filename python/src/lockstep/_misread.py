"""A table's files alone can mean something else than the table does. Rows that were read so must not replace its own."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING

import pyarrow as pa

from lockstep import _storage

if TYPE_CHECKING:
    from lockstep._named import Named
    from lockstep._target import Shape
    from lockstep._written import Column, Written


def reasons(named: Named, read: Sequence[str], shape: Shape, written: Sequence[Written]) -> Iterator[str]:
    """Says how a job that read some live files through an input would spoil their rows."""
    identities = {one.column: i for i, one in enumerate(shape.partitions) if one.transform == "identity"}
    values = {name: {file.partition[i] for file in written} for name, i in identities.items()}
    for url, schema in zip(read, _storage.read_each(read, "the footer", lambda _, file: file.schema_arrow, "ns"), strict=True):
        for name in _moved(schema, shape.columns):
            yield f"{url}, whose {name!r} is another column now"
        stored = set(schema.names) | set(map(_id, schema)) - {0}
        lacking = {column.name for column in shape.columns if stored.isdisjoint([column.stored, column.id])}
        for name in sorted(lacking.intersection(values)):
            if values[name] == {None} or None in values[name] and not named.gives(url, name):
                yield f"{url} without its partition column {name!r}"


def _moved(fields: Iterable[pa.Field], columns: Sequence[Column]) -> Iterator[str]:
    """Yields the names that a file has for other field ids than its table."""
    by_name = {column.name: column for column in columns}
    for field in fields:
        if (column := by_name.get(field.name)) is None:
            continue
        if column.id and _id(field) not in (0, column.id):
            yield field.name
        members = map(field.type.field, range(field.type.num_fields))
        yield from (f"{field.name}.{name}" for name in _moved(members, column.children))


def _id(field: pa.Field) -> int:
    return int((field.metadata or {}).get(b"PARQUET:field_id", 0))
