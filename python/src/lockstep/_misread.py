"""A table's files alone can mean something else than the table does. Rows that were read so must not replace its own."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING

import pyarrow as pa

from lockstep import _storage

if TYPE_CHECKING:
    from lockstep._arrow import Path
    from lockstep._named import Named
    from lockstep._target import Shape
    from lockstep._written import Column, Written


class Misread:
    """Some live files of a table, as an input names them."""

    def __init__(self, named: Named, urls: Sequence[str], shape: Shape, aliases: Mapping[int, Sequence[str]]) -> None:
        self._named, self._columns, self._aliases = named, shape.columns, aliases
        self._identities = {one.column: i for i, one in enumerate(shape.partitions) if one.transform == "identity"}
        self._files = _storage.read_each(urls, "the footer", lambda url, file: (url, file.schema_arrow), "ns")

    def columns(self) -> dict[str, str]:
        """Returns those to which the input would give other values than the table does, each with a file that shows why."""
        found = dict(self._moved())
        for url, name in self._lacking():
            if not self._named.gives(url, name):
                found[name] = _without(url, name)
        return found

    def blanked(self, written: Sequence[Written]) -> Iterator[str]:
        """Says how a result may have lost a partition column, which it does if the input has none."""
        values = {name: {file.partition[i] for file in written} for name, i in self._identities.items()}
        for url, name in self._lacking():
            if values[name] == {None} or None in values[name] and not self._named.gives(url, name):
                yield _without(url, name)

    def _lacking(self) -> Iterator[tuple[str, str]]:
        """Yields each file with each partition column that it does not store."""
        partitions = [column for column in self._columns if column.name in self._identities]
        for url, schema in self._files:
            stored = set(schema.names) | set(map(_id, schema)) - {0}
            yield from ((url, column.name) for column in partitions if stored.isdisjoint([column.stored, column.id]))

    def _moved(self) -> Iterator[tuple[str, str]]:
        """Yields the columns in which a name has had two meanings, or one meaning two names."""
        layouts = {schema.serialize().to_pybytes(): (url, schema) for url, schema in self._files}.values()
        fields = [(url, *field) for url, schema in layouts for field in self._fields(_by_name(schema), self._columns)]
        stored = {path for _, path, _, _ in fields}
        for url, path, now, is_taken in fields:
            if is_taken:
                yield path[0], f"{url}, whose {'.'.join(path)!r} is another column now"
            if now and not _is_same(path[-1], now[-1]) and (len(now) == 1 or now in stored):
                for name in [now[0], path[0]] if now in stored else now:
                    yield name, f"{url}, whose {'.'.join(path)!r} is another column now, {'.'.join(now)!r}"

    def _fields(
        self, fields: Iterable[tuple[str, pa.Field]], columns: Sequence[Column], path: Path = (), now: Path = ()
    ) -> Iterator[tuple[Path, Path | None, bool]]:
        """Yields each field's path in its file, that in the table if any, and whether another has taken its name."""
        for name, field in fields:
            own = next((column for column in columns if self._is_stored_as(column, name, _id(field))), None)
            namesakes = [column for column in columns if _is_same(column.name, name)]
            yield (*path, name), (*now, own.name) if own else None, bool(namesakes) and own not in namesakes
            if own:
                yield from self._fields(_members(field.type, own), own.children, (*path, name), (*now, own.name))

    def _is_stored_as(self, column: Column, name: str, field_id: int) -> bool:
        return column.id == field_id if column.id and field_id else name in self._aliases.get(column.id, [column.stored])


def _members(t: pa.DataType, column: Column) -> Iterable[tuple[str, pa.Field]]:
    """Those of lists and maps go by their places, since writers name them differently."""
    if pa.types.is_struct(t):
        return _by_name(t)
    parts = [t.key_field, t.item_field] if pa.types.is_map(t) else map(t.field, range(t.num_fields))
    return zip((child.stored for child in column.children), parts, strict=False)


def _by_name(fields: Iterable[pa.Field]) -> list[tuple[str, pa.Field]]:
    return [(field.name, field) for field in fields]


def _is_same(a: str, b: str) -> bool:
    return a.lower() == b.lower()


def _without(url: str, name: str) -> str:
    return f"{url} without its partition column {name!r}"


def _id(field: pa.Field) -> int:
    return int((field.metadata or {}).get(b"PARQUET:field_id", 0))
