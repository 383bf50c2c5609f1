"""What pandas keeps in a table's metadata. That describes one table, and would be taken for that of all ranks' rows."""

import json
import re
import sys
from collections.abc import Sequence
from typing import Any

import pyarrow as pa

UNNAMED_INDEX = "__index_level_0__"


def from_the_start(value: Any) -> Any:
    """Before DuckDB 2, a relation's stream would go on after the rows that have been fetched. Other tables stay as they are."""
    is_relation = isinstance(value, getattr(sys.modules.get("duckdb"), "DuckDBPyRelation", ()))
    return value.select("*") if is_relation else value


def as_table(value: Any, to_shuffle: bool = False) -> pa.Table:
    """Is `pyarrow.table`, but evenly spaced labels of rows are a column like any others, if they have a name.

    With no name they stay in the metadata, which does for a file. Rows that are shuffled need them, unless they are 0, 1, 2.
    """
    polars = sys.modules.get("polars")
    if polars and hasattr(polars, "DataFrame") and isinstance(value, polars.DataFrame) and polars.Object in value.dtypes:
        raise TypeError("a Polars column of type Object cannot be made a table: Arrow would get the objects' addresses")
    table = value if isinstance(value, pa.Table) else pa.table(from_the_start(value))
    described = table.schema.pandas_metadata or {}
    levels = described.get("index_columns", [])
    if all(isinstance(level, str) for level in levels):
        return table
    index = []
    for number, level in enumerate(levels):
        if isinstance(level, str):
            index.append(level)
            continue
        labels = range(level["start"], level["stop"], level["step"])
        if len(labels) != table.num_rows:
            continue  # The metadata is left from a table that this one was made of.
        is_bare = level["name"] is None and len(levels) == 1
        # to_shuffle keeps rows with their labels, and is off because a file needs no column for them. No gain was measured.
        # See journal/bugs/shuffle-changes-frame-index.md.
        if is_bare and not to_shuffle:
            return table
        if not is_bare or not isinstance(value, pa.Table) and labels != range(len(labels)):
            table = _with_level(table, described, number, level["name"], labels)
            index.append(table.column_names[-1])
    return table.replace_schema_metadata(_with(table.schema, described | {"index_columns": index}))


def numbered(table: pa.Table) -> pa.Table:
    """Makes a column of the index 0, 1, 2."""
    described = table.schema.pandas_metadata
    table = _with_level(table, described, 0, None, range(table.num_rows))
    return table.replace_schema_metadata(_with(table.schema, described | {"index_columns": [UNNAMED_INDEX]}))


def with_labels(table: pa.Table, first: int, rows: int) -> pa.Table:
    """Makes a column of the labels that a file of so many rows has only in its metadata, for a piece from row `first` on."""
    described = table.schema.pandas_metadata or {}
    match described.get("index_columns"):
        case [{"start": start, "stop": stop, "step": step}] if len(range(start, stop, step)) == rows:
            table = _with_level(table, described, 0, None, range(start, stop, step)[first : first + table.num_rows])
            return table.replace_schema_metadata(_with(table.schema, described | {"index_columns": [UNNAMED_INDEX]}))
    return table


def _with_level(table: pa.Table, described: dict[str, Any], number: int, name: Any, labels: range) -> pa.Table:
    """Adds the column that pyarrow makes of one level of an index, and its description."""
    column = f"__index_level_{number}__" if name is None or str(name) in table.column_names else str(name)
    entry = {"name": name, "field_name": column, "pandas_type": "int64", "numpy_type": "int64", "metadata": None}
    described["columns"].append(entry)
    return table.append_column(column, pa.array(labels, pa.int64()))


def index_of(schema: pa.Schema) -> list[str]:
    """Returns the columns that pandas makes the index of."""
    return [name for name in (schema.pandas_metadata or {}).get("index_columns", []) if name in schema.names]


def nullable_integers(schema: pa.Schema) -> list[str]:
    """Returns the columns whose integers pandas keeps beside a NULL. It makes floats of all others, and of an index."""
    entries = (schema.pandas_metadata or {}).get("columns", [])
    told = {entry.get("field_name", entry["name"]): entry["numpy_type"] for entry in entries}
    columns = set(schema.names).difference(index_of(schema))
    return sorted(name for name in columns if re.fullmatch(r"U?Int\d+|u?int\d+\[pyarrow\]", str(told.get(name))))


def described_for_all(common: pa.Schema, schemas: Sequence[pa.Schema]) -> pa.Schema:
    """Keeps for each column a description that fits its common type, since pandas casts it to what that says."""
    framed = [(schema, schema.pandas_metadata) for schema in schemas if schema.pandas_metadata]
    if not framed:
        return common
    entries: dict[str, dict[str, Any]] = {}
    for schema, described in framed:
        for entry in described["columns"]:
            name = entry.get("field_name", entry["name"])
            if name in schema.names and name in common.names:
                fits = schema.field(name).type == common.field(name).type
                entry = entry if fits else entry | {"pandas_type": "object", "numpy_type": "object", "metadata": None}
                entries[name] = max(entries.get(name, entry), entry, key=_keeps_more)
    index = next((index_of(schema) for schema, _ in framed if index_of(schema)), [])
    described = framed[0][1] | {"columns": list(entries.values()), "index_columns": [n for n in index if n in common.names]}
    return common.with_metadata(_with(common, described))


def _keeps_more(entry: dict[str, Any]) -> tuple[bool, bool]:
    """Told int64, pandas rounds a column with NULLs to floats. Told Int64, it does not."""
    return entry["numpy_type"] != "object", entry["numpy_type"] != entry["pandas_type"]


def _with(schema: pa.Schema, described: dict[str, Any]) -> dict[bytes, bytes]:
    return (schema.metadata or {}) | {b"pandas": json.dumps(described).encode()}
