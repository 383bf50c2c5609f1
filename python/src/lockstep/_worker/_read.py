"""Round.read. The worker reads the table, and hands on its rows as small Parquet files: see internal/python/read.go."""

import json
import operator
import os
import sys
from collections import deque
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from lockstep._arrow import _enums
from lockstep._worker._connection import Data, Message
from lockstep._worker._turns import Turns

# The numbers of the readers that nothing holds any more. The worker is told when the next is opened,
# since the garbage collector may run in the middle of a call.
_dropped: deque[int] = deque()


def read(
    turns: Turns, url: str | os.PathLike[str], columns: str | Iterable[str] | None, where: str | None, part: tuple[int, int]
) -> pa.RecordBatchReader:
    names = None if columns is None else [columns] if isinstance(columns, str) else list(columns)
    if not all(isinstance(text, str) for text in [*(names or []), "" if where is None else where]):
        raise TypeError("columns must be names, and where must be SQL in a string")
    index, parts = (max(-1, min(operator.index(n), sys.maxsize)) for n in part)
    query, name = json.dumps({"Columns": names, "Where": where, "Part": index, "Parts": parts}), os.fsencode(url)
    with turns.take() as worker:
        dropped = json.dumps([_dropped.popleft() for _ in range(len(_dropped))])
        reply = worker.call("read", 0, [[query.encode()], [name], [dropped.encode()]])
    empty, places = _checked(reply)
    in_micros = json.loads(bytes(places)) or []
    return pa.RecordBatchReader.from_batches(_table_in(empty, in_micros).schema, _Batches(turns, reply.number, in_micros))


class _Batches(Iterator[pa.RecordBatch]):
    def __init__(self, turns: Turns, number: int, in_micros: list[int]) -> None:
        self._turns, self._number, self._in_micros = turns, number, in_micros
        self._ready: deque[pa.RecordBatch] = deque()
        self._ended = False

    def __next__(self) -> pa.RecordBatch:
        while not self._ready:
            if self._ended:
                raise StopIteration
            # An engine reads ahead, and may still do so when a query with a LIMIT, and then the step, has ended.
            with self._turns.take(may_be_late=True) as worker:
                reply = worker.call("read_next", self._number)
            self._ended = not reply.parts
            for file in _checked(reply):
                self._ready += _table_in(file, self._in_micros).to_batches()
        return self._ready.popleft()

    def __del__(self) -> None:
        _dropped.append(self._number)


def _checked(reply: Message) -> list[Data]:
    if reply.name == "mistake":
        raise ValueError(str(reply.parts[0], "utf-8", "surrogateescape"))
    return reply.parts


def _table_in(file: Data, in_micros: list[int]) -> pa.Table:
    """in_micros has the places of the columns whose INT96 timestamps need that unit. pyarrow takes one unit for a whole file."""

    def read_in(unit: str) -> pa.Table:
        # With threads, it could wait for a pool in which an engine waits for this batch.
        source = pa.BufferReader(pa.py_buffer(file))
        return pq.ParquetFile(source, pre_buffer=False, coerce_int96_timestamp_unit=unit).read(use_threads=False)

    table = read_in("ns")
    if in_micros:
        coarse = read_in("us")
        for place in in_micros:
            table = table.set_column(place, coarse.field(place), coarse.column(place))
    return _enums.in_order(table)
