"""What a program's step works with. The worker carries out each call."""

from __future__ import annotations

import functools
import importlib
import json
import operator
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, TypeVar

from lockstep._values import decode, encode, is_array
from lockstep._worker import Part, Worker

if TYPE_CHECKING:
    import pyarrow as pa

T = TypeVar("T")
Op: TypeAlias = Literal["sum", "min", "max"] | Callable[[T, T], T]

LARGE_ARRAY = 256 << 10  # bytes


class Round:
    """One rank's share of one round. Every rank must call the same collectives, in the same order, with the same root."""

    def __init__(self, worker: Worker, rank: int, ranks: int, number: int, args: str, memory: int) -> None:
        self.rank, self.ranks = rank, ranks
        #: The round's number, from 1.
        self.number = number
        #: The job's --args.
        self.args = args
        #: The bytes that the step may plan to hold. The rest of --memory is the worker's.
        self.memory = memory
        self._worker = worker
        self._turn = threading.RLock()  # of the step's threads

    def barrier(self) -> None:
        """Returns once every rank has called it."""
        self._call("barrier")

    def broadcast(self, v: T | None, root: int = 0) -> T:
        """Returns root's value at every rank."""
        value: T = self._call("broadcast", root, [v] if self.rank == root else [])[0]
        return value

    def gather(self, v: T, root: int = 0) -> list[T] | None:
        """Returns every rank's value, by rank, at root, and None at the others."""
        return self._call("gather", root, [v]) or None

    def all_gather(self, v: T) -> list[T]:
        """Returns every rank's value, by rank."""
        return self._call("all_gather", 0, [v])

    def scatter(self, values: Sequence[T] | None, root: int = 0) -> T:
        """Returns, at rank i, root's values[i]."""
        value: T = self._call("scatter", root, self._one_each(values) if self.rank == root else [])[0]
        return value

    def reduce(self, v: T, op: Op[T], root: int = 0) -> T | None:
        """Returns the ranks' values combined in the order of the ranks at root, and None at the others.

        op must be associative. "sum" is `+`, and all three names work on arrays element by element.
        """
        return next(iter(self._call("reduce", root, [v], op)), None)

    def all_reduce(self, v: T, op: Op[T]) -> T:
        """Is reduce with the result at every rank."""
        combine = _function(op)
        # The worker divides a large array among the ranks, if all have the same layout. So that goes first in its place.
        layout = _Layout.of(v, op)
        value: T = self._call("all_reduce", 0, [layout or v], lambda a, b: _Layout.combine(a, b) or combine(a, b))[0]
        if isinstance(value, _Layout):
            value = self._all_reduce_array(v, value) if value == layout else self._call("all_reduce", 0, [v], op)[0]
        return value

    def scan(self, v: T, op: Op[T]) -> T:
        """Returns the values of the ranks from 0 up to and including this one, combined as by reduce."""
        value: T = self._call("scan", 0, [v], op)[0]
        return value

    def reduce_scatter(self, values: Sequence[T], op: Op[T]) -> T:
        """Returns, at rank i, all ranks' values[i] combined as by reduce."""
        return functools.reduce(_function(op), self.all_to_all(values))

    def deliver(self, outbox: Mapping[int, T]) -> dict[int, T]:
        """Sends values to the ranks that outbox names, and returns those for this rank, by sender.

        It costs as much as a barrier and the messages, where all_to_all costs something for every pair of ranks.
        """
        parts = {self._checked(to): encode(v) for to, v in outbox.items()}
        with self._turn:
            inbox = self._worker.call("deliver", 0, [parts.get(to, []) for to in range(self.ranks)]).parts
        return {sender: decode(data) for sender, data in enumerate(inbox) if data}

    def all_to_all(self, values: Sequence[T]) -> list[T]:
        """Sends values[i] to rank i, and returns what each rank sent to this one."""
        return [decode(data) for data in self._exchange([([encode(v) for v in self._one_each(values)], True)])]

    def shuffle(self, table: Any, by: str | Sequence[str]) -> pa.Table:
        """Returns this rank's part of all ranks' rows. Rows with equal values in the columns `by` go to one rank.

        That rank depends on those values and the number of ranks alone, so tables that are
        shuffled by the same key can be joined. The table may be anything that `pyarrow.table` takes.
        """
        from lockstep import _shuffle

        return _shuffle.merge(
            self._exchange(_shuffle.split(self._worker, table, [by] if isinstance(by, str) else by, self.ranks))
        )

    def save(self, v: object) -> None:
        """Sets this rank's state for all later rounds."""
        self._call("save", 0, [v])

    def load(self) -> Any:
        """Returns what this rank last saved in an earlier round, or None."""
        return next(iter(self._call("load")), None)

    def write(self, table: Any) -> None:
        """Adds a Parquet file to the job's output. The table may be anything that `pyarrow.table` takes."""
        import pyarrow as pa
        import pyarrow.parquet as pq

        table, file = table if isinstance(table, pa.Table) else pa.table(table), pa.BufferOutputStream()
        pq.write_table(table, file)
        with self._turn:
            self._worker.call("write", table.num_rows, [[file.getvalue()]])

    def _one_each(self, values: Sequence[T] | None) -> Sequence[T]:
        if values is None or isinstance(values, Mapping) or len(values) != self.ranks:
            raise ValueError(f"give a list with one value for each of the {self.ranks} ranks")
        return values

    def _checked(self, rank: int) -> int:
        if not 0 <= operator.index(rank) < self.ranks:
            raise ValueError(f"there is no rank {rank} in a job of {self.ranks}")
        return rank

    def _call(self, name: str, root: int = 0, values: Iterable[Any] = (), op: Op[Any] = "sum") -> list[Any]:
        combine = _function(op)
        with self._turn:
            reply = self._worker.call(name, self._checked(root), [encode(v) for v in values])
            while reply.name == "combine":
                reply = self._worker.call("combined", 0, [encode(combine(*map(decode, reply.parts)))])
        return [decode(part) for part in reply.parts]

    def _all_reduce_array(self, array: Any, layout: _Layout) -> Any:
        parts = [[array.ravel().view("u1").data], [layout.dtype.encode()], [layout.op.encode()]]
        with self._turn:
            (data,) = self._worker.call("all_reduce_array", 0, parts).parts
        return sys.modules["numpy"].frombuffer(data, array.dtype).reshape(array.shape)

    def _exchange(self, pieces: Iterable[tuple[Sequence[Part], bool]]) -> list[bytearray]:
        """Streams bytes from every rank to every rank. A piece has a part for each, and says if it is the last."""
        received = [bytearray() for _ in range(self.ranks)]

        def call(parts: Sequence[Part], last: bool) -> bool:
            _, done, arrived = self._worker.call("all_to_all", last, parts)
            for stream, more in zip(received, arrived, strict=True):
                stream += more
            return bool(done)

        with self._turn:
            for parts, last in pieces:
                done = call(parts, last)
            while not done:
                done = call([], True)
        return received


@dataclass(frozen=True)
class _Layout:
    """Stands for a large array that the worker can combine. With no fields set, it says that the ranks' values differ."""

    op: str = ""
    dtype: str = ""
    shape: tuple[int, ...] = ()

    @staticmethod
    def of(v: Any, op: object) -> _Layout | None:
        suits = (
            isinstance(op, str)
            and is_array(v)
            and v.nbytes >= LARGE_ARRAY
            and v.dtype.isnative
            and v.dtype.char in "bhilqBHILQfd"
        )
        return _Layout(str(op), v.dtype.name, v.shape) if suits else None

    @staticmethod
    def combine(a: object, b: object) -> _Layout | None:
        if isinstance(a, _Layout) and isinstance(b, _Layout) and a == b:
            return a
        return _Layout() if isinstance(a, _Layout) or isinstance(b, _Layout) else None


def _function(op: Op[Any]) -> Callable[[Any, Any], Any]:
    if callable(op):
        return op
    if op not in OPS:
        raise ValueError(f'op is {op!r}: give "sum", "min", "max" or a function')
    return OPS[op]


def _either(of_values: Callable[[Any, Any], Any], of_arrays: str) -> Callable[[Any, Any], Any]:
    def combine(a: Any, b: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy and (isinstance(a, numpy.ndarray) or isinstance(b, numpy.ndarray)):
            return getattr(numpy, of_arrays)(a, b)
        return of_values(a, b)

    return combine


OPS = {"sum": operator.add, "min": _either(min, "minimum"), "max": _either(max, "maximum")}


def serve(descriptor: int, program: str) -> None:
    """Runs the program's step whenever the worker says so, until the worker ends this process."""
    worker = Worker(descriptor)
    start = worker.receive()
    try:
        step = getattr(importlib.import_module(program), "step", None)
        if not callable(step):
            worker.call("refused", 0, [[b"it has no function step(r)"]])
            return
        while True:
            more = bool(step(Round(worker, **json.loads(bytes(start.parts[0])))))
            start = worker.call("stepped", more)
    except BaseException as error:
        text = "".join(traceback.format_exception(error.with_traceback(error.__traceback__ and error.__traceback__.tb_next)))
        worker.call("raised", 0, [[text.strip().encode(errors="backslashreplace")]])
