"""A table as one Arrow stream for each rank, divided by the hash of its keys."""

import contextlib
import io
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from lockstep._arrow import _columns, _enums, _frames, _layouts
from lockstep._worker._connection import Part
from lockstep._worker._hashing import Hasher

# A table is divided a piece at a time, while the worker sends the piece before.
LEAST_PIECE, PIECE_PER_RANK = 4 << 20, 64 << 10
SMALL_DICTIONARY = 1024  # entries

Description: TypeAlias = tuple[_columns.Columns, tuple[tuple[_layouts.Path, bytes], ...]]


def prepare(value: Any, by: Sequence[str]) -> pa.Table:
    table = _layouts.without_views(_frames.as_table(value, to_shuffle=True))
    if not by or any(table.column_names.count(key) != 1 for key in by):
        raise KeyError(f"cannot shuffle by {list(by)}: the table's columns are {table.column_names}")
    if not all(map(_layouts.can_stream, table.schema.types)):
        raise TypeError("cannot shuffle a union that has a dictionary of dictionaries, or of an extension type")
    return table


def describe(table: pa.Table) -> Description:
    return _columns.Columns.of(table), _columns.orders_of(table)


def agree(table: pa.Table, described: Sequence[Description], hasher: Hasher) -> pa.Table:
    """Returns this rank's rows in a schema that all ranks share. Keys are hashed after that, as they will arrive."""
    schema = _columns.widen(columns for columns, _ in described)
    if (
        _frames.index_of(schema) == [_frames.UNNAMED_INDEX]
        and table.schema.pandas_metadata
        and not _frames.index_of(table.schema)
    ):
        table = _frames.numbered(table)  # Other ranks' rows have labels, so these keep theirs.
    table = _columns.conform(table, schema, hasher.exact().of)
    return _columns.in_one_order(table, dict.fromkeys(order for _, orders in described for order in orders))


def split(table: pa.Table, by: Sequence[str], hasher: Hasher, ranks: int) -> Iterator[tuple[Sequence[Part], bool]]:
    """Yields the next bytes of each rank's stream, and whether they are the last."""
    sinks = [io.BytesIO() for _ in range(ranks)]
    writers = [pa.ipc.new_stream(sink, table.schema) for sink in sinks]
    pieces = table.nbytes // max(LEAST_PIECE, PIECE_PER_RANK * ranks) + 1
    rows = table.num_rows // pieces + 1
    for start in range(0, table.num_rows, rows):
        if start > 0:
            yield [_drain(sink) for sink in sinks], False
        piece = table.slice(start, rows)
        with contextlib.suppress(pa.ArrowException):  # Some dictionaries cannot be merged.
            piece = piece.combine_chunks()
        for batch in piece.to_batches():
            batch = pa.RecordBatch.from_arrays([_layouts.unsliced(column) for column in batch.columns], schema=batch.schema)
            for rank, part in _divide(batch, hasher.of_rows([batch[key] for key in by]), ranks):
                writers[rank].write_batch(part)
    for writer in writers:
        writer.close()  # Even a stream with no rows has the schema.
    yield [_drain(sink) for sink in sinks], True


def _divide(batch: pa.RecordBatch, hashes: pa.Array, ranks: int) -> Iterator[tuple[int, pa.RecordBatch]]:
    half = pa.scalar(32, pa.uint64())
    owners = pc.shift_right(pc.multiply(pc.shift_right(hashes, half), pa.scalar(ranks, pa.uint64())), half)
    order = pc.sort_indices(owners)
    runs, start = pc.run_end_encode(owners.take(order), run_end_type=pa.int64()), 0
    for rank, end in zip(runs.values.to_pylist(), runs.run_ends.to_pylist(), strict=True):
        yield rank, _with_small_dictionaries(batch.take(order[start:end]))
        start = end


def _with_small_dictionaries(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Leaves only the entries that the rows use in a large dictionary, of which every rank would otherwise get all."""
    for i, field in enumerate(batch.schema):
        if pa.types.is_dictionary(field.type) and not field.type.ordered and len(batch[i].dictionary) > SMALL_DICTIONARY:
            used = batch[i].indices.dictionary_encode()
            smaller = pa.DictionaryArray.from_arrays(
                used.indices.cast(field.type.index_type), _layouts.take(batch[i].dictionary, used.dictionary)
            )
            batch = batch.set_column(i, field, smaller)
    return batch


def _drain(sink: io.BytesIO) -> Part:
    data = sink.getvalue()
    sink.seek(0)
    sink.truncate()
    return [data]


def merge(streams: Sequence[bytearray]) -> pa.Table:
    """Joins every rank's stream."""
    merged = pa.concat_tables([pa.ipc.open_stream(pa.py_buffer(stream)).read_all() for stream in streams])
    with contextlib.suppress(pa.ArrowException):
        merged = merged.unify_dictionaries()  # which pyarrow needs to group or sort
    return _enums.in_order(merged)
