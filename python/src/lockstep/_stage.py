"""Turns a table in memory into Parquet files that workers can read: see journal/tables-in-memory.md.

A file is named after its bytes, and these depend only on the rows. So the same table makes the same job, which resumes.
"""

from __future__ import annotations

import hashlib
import re
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, cast, runtime_checkable

from lockstep import _tables, _urls
from lockstep._errors import Refused

if TYPE_CHECKING:
    import pyarrow as pa

    from lockstep._tables import Table

ROWS_IN_A_FILE = 1 << 18
FILES_AT_ONCE = 8


@runtime_checkable
class InMemory(Protocol):
    """Has Arrow's stream protocol, as pyarrow's tables and readers and the frames of pandas and Polars do."""

    def __arrow_c_stream__(self) -> object: ...


@dataclass
class Stage:
    """The tables of one call. The command moves their files into `out`. With none, it reads them where they are."""

    directory: Path
    out: str | None
    _written: dict[int, list[str]] = field(default_factory=dict)  # A reader that is given twice can be read only once.

    def take(self, table: Table) -> Table:
        """Returns a table in memory as the URLs that its files will have, and any other as it is."""
        if not isinstance(table, InMemory):
            return table
        place = self.directory if self.out is None else _urls.url(self.out) + "/_lockstep/tables"
        if id(table) not in self._written:
            self.directory.mkdir(exist_ok=True)
            self._written[id(table)] = self._write(table)
        return [f"{place}/{name}" for name in self._written[id(table)]]

    def arguments(self) -> list[str]:
        return [f"--stage-tables={self.directory}"] if self._written and self.out is not None else []

    def _write(self, table: InMemory) -> list[str]:
        import pyarrow as pa
        import pyarrow.parquet as pq

        def write(number: int, rows: pa.Table) -> str:
            sink = pa.BufferOutputStream()
            rows = _without_row_labels(rows)
            for at, t in enumerate(rows.schema.types):
                # As from pandas.cut. No cast does it.
                if pa.types.is_dictionary(t) and isinstance(t.value_type, pa.ExtensionType):
                    values = pa.chunked_array([chunk.dictionary_decode() for chunk in rows[at].chunks], t.value_type)
                    rows = rows.set_column(at, rows.field(at).with_type(t.value_type), values)
            schema = pa.schema(map(_writable, rows.schema), rows.schema.metadata)
            pq.write_table(rows.cast(schema).combine_chunks(), sink, write_page_checksum=True)
            data = sink.getvalue()
            name = f"{number:08}-{hashlib.sha256(data).hexdigest()}"  # With .parquet, a glob could take it for output.
            (self.directory / name).write_bytes(data)
            return name

        names: list[Future[str]] = []
        try:
            with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
                for number, rows in enumerate(_pieces(table)):
                    if number >= FILES_AT_ONCE:  # so that a reader is never in memory whole
                        names[-FILES_AT_ONCE].result()
                    names.append(pool.submit(write, number, rows))
            return [name.result() for name in names]
        except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
            raise Refused(f"the {type(table).__name__} cannot be written as Parquet: {error}") from error


def _pieces(table: InMemory) -> Iterator[pa.Table]:
    """Cuts a table at the same rows whatever its batches are. There is at least one piece."""
    import pyarrow as pa

    if _tables._is(table, "pandas", "DataFrame"):  # Its own stream leaves out an index of evenly spaced numbers, named or not.
        table = pa.Table.from_pandas(table, preserve_index=any(name is not None for name in cast(Any, table).index.names))
    if _tables._is(table, "polars", "DataFrame"):  # Its stream has such objects' addresses.
        for name, kind in cast(Any, table).schema.items():
            if kind.is_object():
                raise Refused(f"column {name!r} holds Python objects: convert or drop it")
    reader = pa.RecordBatchReader.from_stream(table)
    held: list[pa.RecordBatch] = []
    rows = 0
    for batch in reader:
        while len(batch) > 0:
            held.append(batch[: ROWS_IN_A_FILE - rows % ROWS_IN_A_FILE])
            batch, rows = batch[len(held[-1]) :], rows + len(held[-1])
            if rows % ROWS_IN_A_FILE == 0:
                yield pa.Table.from_batches(held)
                held = []
    if rows == 0 and isinstance(table, Iterator):
        raise Refused("the reader has no rows, as after an earlier call has read it: open it again, or give an empty table")
    if held or rows == 0:
        yield pa.Table.from_batches(held, reader.schema)


def _without_row_labels(rows: pa.Table) -> pa.Table:
    """Drops an index of pandas that has no name, such as the row numbers that a filter leaves. A named one is a column."""
    index = (rows.schema.pandas_metadata or {}).get("index_columns", [])
    unnamed = [name for name in rows.column_names if name in index and re.fullmatch(r"__index_level_\d+__", name)]
    metadata = {key: value for key, value in (rows.schema.metadata or {}).items() if key != b"pandas"}
    return rows.drop_columns(unnamed).replace_schema_metadata(metadata)


def _writable(column: pa.Field) -> pa.Field:
    """Replaces the type of Polars' categories, which pyarrow cannot write."""
    import pyarrow as pa

    t = column.type
    if pa.types.is_dictionary(t) and t.value_type == pa.string_view():
        t = pa.dictionary(pa.int32(), pa.string(), t.ordered)
    elif pa.types.is_struct(t):
        t = pa.struct(map(_writable, t))
    elif pa.types.is_large_list(t):
        t = pa.large_list(_writable(t.value_field))
    elif pa.types.is_fixed_size_list(t):
        t = pa.list_(_writable(t.value_field), t.list_size)
    return column.with_type(t)
