"""Gives all files of an output the first one's schema. Python infers each file's types from its values, and readers
of files that differ round, drop columns or raise, each in its own way. The worker's side is internal/python/rewrite.go.
"""

import base64
import contextlib
import itertools
import pickle
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import types

from lockstep._arrow import _enums, _frames, _layouts
from lockstep._arrow._layouts import Path
from lockstep._worker import _output
from lockstep._worker._connection import Data, Worker
from lockstep._worker._hashing import Hasher

MOST_DIGITS = 76
# A file is converted in pieces of about so many bytes, since it may take far more memory in other types than its step gave it.
PIECE = 16 << 20


class _Misfit(Exception):
    """Has a place in a file, its type there, and its type in the output if that has it."""


def rewrite(worker: Worker, own_rank: int, parts: Sequence[Data]) -> str:
    """Rewrites a rank's files, given all ranks and their files' contents, from the first on. Says what would be lost instead."""
    files = [(int(rank), pickle.loads(data)) for rank, data in zip(parts[::2], parts[1::2], strict=True)]
    schema = _schema_for([contents for _, contents in files])
    try:
        for contents in (contents for rank, contents in files if rank == own_rank):
            _check_extensions(contents, files[0][1])
        while reply := worker.call("next_file").parts:
            rows, file = _rewritten(reply[0], schema, Hasher(worker).exact())
            worker.call("rewritten", rows, [[file]])
    except _Misfit as misfit:
        path, own, wanted = misfit.args
        return (
            f"rank {own_rank} wrote the column {'.'.join(path)} as {own}, but the output's first file, of rank {files[0][0]}, "
            f"has {f'it as {wanted}' if wanted else 'no such column'}, and all files get that one's columns: "
            "give every r.write the same columns and types, as with pyarrow.table(..., schema=...)"
        )
    return _output.misfit(files) if own_rank == 0 else ""


def _check_extensions(own: _output.Contents, first: _output.Contents) -> None:
    for path in sorted(own.extensions | first.extensions):
        ours, theirs = (contents.extensions.get(path, "a plain type") for contents in (own, first))
        if ours != theirs and path in own.valued:
            raise _Misfit(path, ours, theirs)


def _schema_for(files: Sequence[_output.Contents]) -> pa.Schema:
    others = [{field.name: field for field in file.schema()} for file in files if file.has_rows]
    fields = []
    for field in files[0].schema():
        versions = [other.get(field.name, pa.field("", pa.null())) for other in others]
        if types.is_fixed_size_list(field.type) and any(version.type != field.type for version in versions):
            field = field.with_type(pa.list_(field.type.value_field))  # Not every pyarrow reads a NULL among those.
        fields.append(field.with_nullable(field.nullable or any(version.nullable for version in versions)))
    return pa.schema(fields)


def _rewritten(data: Data, schema: pa.Schema, hasher: Hasher) -> tuple[int, pa.Buffer]:
    file = pq.ParquetFile(pa.BufferReader(pa.py_buffer(data)))
    as_written = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(file.metadata.metadata[b"ARROW:schema"])))
    if as_written.remove_metadata().equals(schema, check_metadata=True):
        return file.metadata.num_rows, pa.py_buffer(data)
    sink = pa.BufferOutputStream()
    pieces = (_conformed(piece, schema, hasher) for piece in _pieces(file, schema))
    with pq.ParquetWriter(sink, next(pieces).schema) as writer:
        for piece in pieces:
            writer.write_table(piece)
    return file.metadata.num_rows, sink.getvalue()


def _pieces(file: pq.ParquetFile, schema: pa.Schema) -> Iterator[pa.Table]:
    """Yields a table with no rows, and then the file's rows. They have their labels if the schema has a column for those."""
    first = 0
    for batch in _batches(file, max(PIECE // (8 * len(schema)), 1)):  # Even a column that the file lacks will take room.
        piece = pa.Table.from_batches([batch], file.schema_arrow)
        yield _frames.with_labels(piece, first, file.metadata.num_rows) if _frames.UNNAMED_INDEX in schema.names else piece
        first += len(piece)


def _batches(file: pq.ParquetFile, most_rows: int) -> Iterator[pa.RecordBatch]:
    yield pa.RecordBatch.from_arrays([pa.nulls(0, t) for t in file.schema_arrow.types], schema=file.schema_arrow)
    for i in range(file.num_row_groups):
        # The footer tells only how large rows are when encoded. So a few are measured, and then all, in small batches.
        rows = most_rows
        for trial, count in (16, 1), (4096, None):
            rows = min([rows, *map(_rows_in_a_piece, itertools.islice(file.iter_batches(min(rows, trial), [i]), count))])
        yield from file.iter_batches(rows, [i])


def _rows_in_a_piece(sample: pa.RecordBatch) -> int:
    return PIECE * len(sample) // (sum(map(_decoded_size, sample.columns)) + 1) + 1


def _decoded_size(a: pa.Array) -> int:
    """Returns about how many bytes an array from a file has without dictionaries. Parquet keeps only those of strings."""
    if types.is_dictionary(a.type):
        return int(a.indices.nbytes + pc.sum(pc.binary_length(a.dictionary).take(a.indices), min_count=0).as_py())
    if types.is_struct(a.type):
        return sum(map(_decoded_size, a.flatten()))
    return _decoded_size(_layouts.flatten(a)[1]) if a.type.num_fields == 1 else int(a.get_total_buffer_size())


def _conformed(table: pa.Table, schema: pa.Schema, hasher: Hasher) -> pa.Table:
    if table.column_names == schema.names:  # Two may have one name.
        columns = table.columns
    else:
        own = dict(zip(table.column_names, table.columns, strict=True))
        for field in table.schema if table.num_rows else []:
            if field.name != _frames.UNNAMED_INDEX and min(s.get_field_index(field.name) for s in (schema, table.schema)) < 0:
                raise _Misfit((field.name,), field.type, None)
        columns = [own.get(name, pa.nulls(table.num_rows)) for name in schema.names]
    columns = [_converted(column, field, hasher) for column, field in zip(columns, schema, strict=True)]
    described = _frames.described_for_all(schema.with_metadata(table.schema.metadata or {}), [table.schema])
    return _enums.in_order(pa.Table.from_arrays(columns, schema=described))


def _converted(column: pa.ChunkedArray, field: pa.Field, hasher: Hasher) -> pa.Array | pa.ChunkedArray:
    """Returns the same values in the field's type."""
    if column.type == field.type:
        return column
    if column.null_count == len(column):
        return pa.nulls(len(column), field.type)
    chunks, path = list(map(_layouts.unsliced, column.chunks)), (field.name,)
    valued, wanted = _output.valued_places(column, field.name), _layouts.leaves(field.type, path)
    misfits: list[tuple[Path, pa.DataType, pa.DataType | None]] = []
    for at, t in _layouts.leaves(column.type, path).items():
        if at in valued and t != wanted.get(at):
            misfits.append((at, t, wanted.get(at)))
            if at not in wanted or _sort(t) != _sort(wanted[at]):
                raise _Misfit(*misfits[-1])
    with contextlib.suppress(pa.ArrowException):
        converted = [_cast(chunk, field.type) for chunk in chunks]
        # Arrow's safe cast still rounds some numbers. Hashes depend on the exact values alone.
        if all(hasher.of(old) == hasher.of(new) for old, new in zip(chunks, converted, strict=True)):
            return pa.chunked_array(converted, field.type)
    raise _Misfit(*(misfits[0] if len(misfits) == 1 else (path, column.type, field.type)))


def _cast(values: pa.Array, t: pa.DataType) -> pa.Array:
    if types.is_decimal(t):  # Arrow wants room for an integer type's largest value, and narrows a decimal before it rescales it.
        values = values.cast(pa.decimal256(MOST_DIGITS, t.scale)).cast(pa.decimal256(t.precision, t.scale))
    return values.cast(t)


def _sort(t: pa.DataType) -> object:
    """Returns the same for types whose values mean the same. Arrow would also cast a number to text, or to a time."""
    if types.is_integer(t) or types.is_floating(t) or types.is_decimal(t):
        return "number"
    if types.is_binary(t) or types.is_large_binary(t) or types.is_binary_view(t) or types.is_fixed_size_binary(t):
        return "binary"
    if types.is_timestamp(t):
        return "instant" if t.tz else "local time"
    return next((test for test in (_layouts.is_text, types.is_date, types.is_time, types.is_duration) if test(t)), t)
