"""A table as one Arrow stream for each rank, divided by the hash of its keys."""

import contextlib
import io
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from lockstep import _arrow
from lockstep._keys import Hasher
from lockstep._worker import Part, Worker

# A table is divided a piece at a time, while the worker sends the piece before.
LEAST_PIECE, PIECE_PER_RANK = 4 << 20, 64 << 10
SMALL_DICTIONARY = 1024  # entries


def split(worker: Worker, table: Any, by: Sequence[str], ranks: int) -> Iterator[tuple[Sequence[Part], bool]]:
    """Yields the next bytes of each rank's stream, and whether they are the last."""
    table = _arrow.without_views(table if isinstance(table, pa.Table) else pa.table(table))
    if not by or any(table.column_names.count(key) != 1 for key in by):
        raise KeyError(f"cannot shuffle by {list(by)}: the table's columns are {table.column_names}")
    hasher, sinks = Hasher(worker), [io.BytesIO() for _ in range(ranks)]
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
                used.indices.cast(field.type.index_type), batch[i].dictionary.take(used.dictionary)
            )
            batch = batch.set_column(i, field, smaller)
    return batch


def _drain(sink: io.BytesIO) -> Part:
    data = sink.getvalue()
    sink.seek(0)
    sink.truncate()
    return [data]


def merge(streams: Sequence[bytearray]) -> pa.Table:
    """Joins every rank's stream. Each rank gets all of their schemas, so all widen a column alike."""
    tables = [pa.ipc.open_stream(pa.py_buffer(stream)).read_all() for stream in streams]
    if all(table.schema == tables[0].schema for table in tables):
        merged = pa.concat_tables(tables)
    else:
        merged = pa.concat_tables(_arrow.without_differing_dictionaries(tables), promote_options="permissive")
    with contextlib.suppress(pa.ArrowException):
        merged = merged.unify_dictionaries()  # which pyarrow needs to group or sort
    return merged
