"""A query's rows in memory."""

from __future__ import annotations

import binascii
import html
import itertools
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import pyarrow

SHOWN_ROWS = 40
SHOWN_COLUMNS = 50
SHOWN_LETTERS = 60


@dataclass(frozen=True, repr=False)
class Answer:
    """The result of a query that has no `out`. It shows as a table, in a notebook too."""

    rows: int
    #: What `--report` writes.
    report: dict[str, Any] = field(compare=False)
    _table: pyarrow.Table
    #: Its Parquet files, if they have a type that Arrow lacks, such as INTERVAL. Another call then reads those.
    _files: Sequence[bytes] = field(default=(), compare=False)

    def arrow(self) -> pyarrow.Table:
        return self._table

    def df(self) -> Any:
        """Returns a pandas DataFrame. Integers with NULLs among them get a nullable type, since floats would round them."""
        import pandas  # type: ignore[import-untyped, import-not-found, unused-ignore]
        import pyarrow

        frame = self._for_frames().to_pandas(integer_object_nulls=True)
        for place, column in enumerate(self._table.columns):
            if pyarrow.types.is_integer(column.type) and column.null_count:
                nullable = str(column.type).replace("int", "Int").replace("u", "U")
                frame.isetitem(place, column.to_pandas(types_mapper={column.type: pandas.api.types.pandas_dtype(nullable)}.get))
        return frame

    def pl(self) -> Any:
        """Returns a Polars DataFrame."""
        import polars

        return polars.from_arrow(self._for_frames())

    def _for_frames(self) -> pyarrow.Table:
        """Frames have no type for UUIDs or JSON, so they get their text."""
        import pyarrow

        from lockstep._arrow import _layouts

        def as_text(values: pyarrow.Array, _: object) -> pyarrow.Array | None:
            if isinstance(values.type, pyarrow.UuidType):
                return _spelled(values.storage)
            return values.storage if isinstance(values.type, pyarrow.JsonType) else None

        return _layouts.rewrite_table(self._table, as_text)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets it be a table of another query, or of another library."""
        return self._table.__arrow_c_stream__(requested_schema)

    def __repr__(self) -> str:
        columns = self._shown()
        widths = [max(map(len, column)) for column in columns]
        lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in zip(*columns, strict=True)]
        return "\n".join([*lines[:2], "  ".join("─" * width for width in widths), *lines[2:], self._size()])

    def _repr_html_(self) -> str:
        rows = [
            "<tr>" + "".join(f"<{tag}>{html.escape(cell)}</{tag}>" for cell in row) + "</tr>"
            for number, row in enumerate(zip(*self._shown(), strict=True))
            for tag in ["th" if number < 2 else "td"]
        ]
        # Those classes keep a notebook from typesetting what lies between two dollar signs.
        head = '<table class="tex2jax_ignore mathjax_ignore">'
        return f"{head}<thead>{''.join(rows[:2])}</thead><tbody>{''.join(rows[2:])}</tbody></table><p>{self._size()}</p>"

    def _shown(self) -> list[list[str]]:
        """Returns each column's name, its type and its first values."""
        first = self._table.slice(0, SHOWN_ROWS)
        shown = zip(first.schema, first.columns[:SHOWN_COLUMNS], strict=False)
        return [[_visible(text) for text in (f.name, str(f.type), *map(_spell, values))] for f, values in shown]

    def _size(self) -> str:
        size = f"{self.rows:,} row{'s' * (self.rows != 1)}" + f" ({SHOWN_ROWS} shown)" * (self.rows > SHOWN_ROWS)
        columns = self._table.num_columns
        return f"{size}, {columns:,} columns ({SHOWN_COLUMNS} shown)" if columns > SHOWN_COLUMNS else size


def _spelled(uuids: pyarrow.Array) -> pyarrow.Array:
    import pyarrow
    import pyarrow.compute as pc

    valid, data = uuids.buffers()
    digits = [valid, pyarrow.py_buffer(binascii.hexlify(data or b""))]
    text = pyarrow.Array.from_buffers(pyarrow.binary(32), len(uuids), digits, offset=uuids.offset).cast(pyarrow.binary())
    groups = (pc.binary_slice(text, *ends) for ends in itertools.pairwise([0, 8, 12, 16, 20, 32]))
    return pc.binary_join_element_wise(*groups, b"-").cast(pyarrow.string())


def _spell(value: pyarrow.Scalar) -> str:
    if not value.is_valid:
        return "NULL"
    try:
        text = str(value.as_py())
    except (OverflowError, ValueError):  # Python has no year 10000, and no text that is not UTF-8.
        return "(Python has no such value)"
    return "'NULL'" if text == "NULL" else text


def _visible(text: str) -> str:
    """Cuts text, and escapes whatever a terminal might act on."""
    text = "".join(letter if letter.isprintable() else repr(letter)[1:-1] for letter in text[: SHOWN_LETTERS + 1])
    return text if len(text) <= SHOWN_LETTERS else text[: SHOWN_LETTERS - 1] + "…"
