"""The files of an output, and what must be known of each to give them one schema: see _rewrite.py."""

import json
import pickle
import zlib
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import types

from lockstep._arrow import _columns, _enums, _frames, _layouts
from lockstep._arrow._layouts import Path
from lockstep._worker._connection import Outgoing, Part

SLICE = 1 << 20  # How many values are cast at once, since a cast copies them.


class _ForPandas(NamedTuple):
    """What decides whether pandas rounds a file's integers, which it does to a column that has a NULL in any file."""

    is_frame: bool
    #: See `_frames.nullable_integers`.
    nullable: list[str]
    #: The places that have a value or a NULL, with () for the rows themselves.
    occupied: list[Path]
    #: The places that have no NULL.
    full: list[Path]
    #: The places that pandas reads exactly from this file alone, and whose numbers doubles do not hold.
    at_risk: list[Path]

    def has_null(self, path: Path) -> bool:
        """A column or a member that the file lacks is NULL, unless it would lie in a list that has no elements."""
        depth = max((n + 1 for n, name in enumerate(path) if n and name == "element"), default=0)
        return path[:depth] in self.occupied and path not in self.full


class Contents(NamedTuple):
    """What other ranks must know of a file. It says little, so that many files have the same."""

    #: The file's Arrow schema, as pyarrow reads it, with no metadata.
    serialized: bytes
    has_rows: bool
    #: The places that have more than NULLs.
    valued: list[Path]
    #: The extension types, with their parameters. A process that has not registered one sees only its storage in the schema.
    extensions: dict[Path, str]
    #: The entries of ordered dictionaries of text. Parquet keeps no others.
    orders: list[tuple[Path, list[str]]]
    for_pandas: _ForPandas

    def schema(self) -> pa.Schema:
        return pa.ipc.read_schema(pa.py_buffer(self.serialized))


def file_of(table: pa.Table) -> tuple[int, list[Part]]:
    """Returns a table's rows, and the parts of the call that writes it: the file, its types, and its contents."""
    table, file = _as_file(table)
    orders = [(path, _layouts.deserialize(entries)) for path, entries in _columns.orders_of(table)]
    words = [(path, entries.to_pylist()) for path, entries in orders if _layouts.is_text(entries.type)]
    schema = pq.read_schema(pa.BufferReader(pa.py_buffer(file.view()))).remove_metadata()
    frame = _for_pandas(table)
    valued = [path for i, name in enumerate(table.column_names) for path in valued_places(table[i], name)]
    leaves = [leaf for field in schema for leaf in _layouts.leaves(field.type, (field.name,)).items()]
    extensions = {path: _spelled(t) for path, t in leaves if isinstance(t, pa.BaseExtensionType)}
    contents = Contents(schema.serialize().to_pybytes(), table.num_rows > 0, valued, extensions, words, frame)
    # Frames of equal types must be compared too, if one has a NULL among large integers that another has not.
    large = [path for path, t in leaves if frame.is_frame and t in (pa.int64(), pa.uint64())]
    dtypes = [(path, "nullable" if path[0] in frame.nullable else path in frame.full) for path in large]
    kinds = [table.schema.remove_metadata().serialize(), json.dumps([words, dtypes]).encode()]
    return table.num_rows, [[file], kinds, [pickle.dumps(contents)]]


def valued_places(column: pa.ChunkedArray, name: str) -> list[Path]:
    """Returns those that have more than NULLs."""
    return sorted({path for chunk in column.chunks for path, a in _layouts.places(chunk, (name,)) if a.null_count < len(a)})


def _spelled(t: pa.BaseExtensionType) -> str:
    """Its name leaves out its parameters, and its class may not be picklable."""
    return f"{t.extension_name} {zlib.crc32(pa.schema([('', t)]).serialize()):08x}"


def _for_pandas(table: pa.Table) -> _ForPandas:
    nullable = _frames.nullable_integers(table.schema)
    found = _ForPandas(bool(table.schema.pandas_metadata), nullable, [()] if table.num_rows else [], [], [])
    places: dict[Path, list[pa.Array]] = {}
    for name, column in zip(table.column_names, table.columns, strict=True):
        for chunk in column.chunks if name != _frames.UNNAMED_INDEX else []:
            for path, values in _layouts.places(chunk, (name,)):
                places.setdefault(path, []).append(values)
    for path, chunks in places.items():
        t, has_null = chunks[0].type, any(values.null_count for values in chunks)
        if any(map(len, chunks)):
            found.occupied.append(path)
        if not has_null:
            found.full.append(path)
        is_exact = not has_null or path[0] in nullable or types.is_decimal(t)
        slices = (values.slice(start, SLICE) for values in chunks for start in range(0, len(values), SLICE))
        if (types.is_integer(t) or types.is_decimal(t)) and is_exact and not all(map(_are_doubles, slices)):
            found.at_risk.append(path)
    return found


def _are_doubles(values: pa.Array) -> bool:
    """Reports whether doubles hold some integers. Arrow's cast refuses all beyond 2**53, even those that they hold."""
    if types.is_decimal(values.type):  # They count only if the output has them as integers. Of large ones, none is trusted.
        return _all(pc.less(pc.abs(values.cast(pa.float64())), 2.0**53))
    t, doubles = values.type, values.cast(pa.float64(), safe=False)
    end = 2.0 ** (t.bit_width - types.is_signed_integer(t))  # What a cast makes of this depends on the processor.
    return _all(pc.less(doubles, end)) and _all(pc.equal(doubles.cast(t, safe=False), values))


def _all(truths: pa.Array) -> bool:
    return bool(pc.all(truths, min_count=0).as_py())


def _as_file(table: pa.Table) -> tuple[pa.Table, Outgoing]:
    """Returns a table in the layouts that its file has, and that file."""
    try:
        return _written(table)
    except pa.ArrowNotImplementedError:  # as for Polars's categories, and its strings in a struct
        return _written(_layouts.without_views(table))


def _written(table: pa.Table) -> tuple[pa.Table, Outgoing]:
    file = Outgoing()
    for i, field in enumerate(table.schema):
        column, text = table.select([i]), str(field.type)
        if "_view" in text and "extension<" not in text:  # pyarrow cannot read a view together with every other layout.
            column = _layouts.without_views(column)
        if "dictionary<" in text:
            # Polars panics at a signed index of an enum in a struct or a list.
            index = pa.uint32() if field.type.num_fields and _enums.has_one(column.field(0)) else pa.int32()
            column = _layouts.rewrite_table(column, partial(_readable_dictionary, index))
        if column.field(0) != field:
            table = table.set_column(i, column.field(0), column[0])
    table = _enums.in_order(table)
    pq.write_table(table, file)
    return table, file


def _readable_dictionary(index: pa.DataType, a: pa.Array, _: Path) -> pa.Array | None:
    if not types.is_dictionary(a.type):
        return None
    if types.is_duration(a.type.value_type):
        return _layouts.decode(a)  # It would be read back as bare numbers.
    if a.type.index_type.bit_width < index.bit_width:  # Other files may have more entries than this one can number.
        return pa.DictionaryArray.from_arrays(a.indices.cast(index), a.dictionary, ordered=a.type.ordered)
    return None


def misfit(all_files: Sequence[tuple[int, Contents]]) -> str:
    """Is given ranks and their files, from the first on. Says what readers would change although the files have one schema."""
    first_rank, first = all_files[0]
    leaves = {path: t for field in first.schema() for path, t in _layouts.leaves(field.type, (field.name,)).items()}
    files = [(rank, contents.for_pandas) for rank, contents in all_files]
    at_risk = {path for _, file in files for path in file.at_risk} if any(file.is_frame for _, file in files) else set()
    for path in sorted(at_risk):
        nulls = [rank for rank, file in files if file.has_null(path)]
        if nulls and path[0] not in first.for_pandas.nullable and types.is_integer(leaves.get(path, pa.null())):
            return (
                f"rank {nulls[0]} wrote a NULL or nothing in the column {'.'.join(path)}, for which pandas would round its large "
                f"integers, since the output's first file, of rank {first_rank}, has no dtype for it that holds a NULL: "
                "give every r.write a frame that has it as a column of dtype Int64, or write Arrow tables and read them as such"
            )
    orders: dict[Path, list[pa.Array]] = {path: [] for path, _ in first.orders}
    for _, contents in all_files:
        for path, entries in contents.orders:
            orders.get(path, []).append(pa.array(entries, pa.large_string()))
    for path, found in orders.items():
        if not _columns.merge_in_order(path, found):
            return f"the ordered categories of column {path[0]!r} differ between the output's files: give every r.write the same"
    return ""
