"""What a program's step works with. The worker carries out each call."""

from __future__ import annotations

import functools
import json
import operator
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeVar

from lockstep._worker import _large_values, _loop_keys, _ops, _state
from lockstep._worker._connection import Data, Part, Worker
from lockstep._worker._ops import Op
from lockstep._worker._turns import Turns
from lockstep._worker._values import decode, encode, is_array, with_note, without_note

if TYPE_CHECKING:
    import pyarrow as pa

    from lockstep._worker import _key_check

T = TypeVar("T")

LARGE_ARRAY = 256 << 10  # bytes


class Round:
    """One rank's share of one round. Every rank must call the same collectives, in the same order, with the same root and op.

    It is valid until the step returns. An exception that interrupts one of its calls fails the job, even if it is caught.
    """

    def __init__(self, turns: Turns, rank: int, ranks: int, number: int, args: str, memory: int) -> None:
        self.rank, self.ranks = rank, ranks
        #: The round's number, from 1.
        self.number = number
        #: The job's --args. Bytes that are not UTF-8 are escaped as in `sys.argv`.
        self.args = args
        #: The bytes that the step may plan to hold. The rest of --memory is the worker's.
        self.memory = memory
        self._turns = turns
        self._turn = turns.take
        self._order = _ops.Order()
        self._keys: _key_check.Keys | None = None
        self._has_saved = False

    def barrier(self) -> None:
        """Returns once every rank has called it."""
        self._call("barrier")

    def broadcast(self, v: T | None, root: int = 0) -> T:
        """Returns root's value at every rank."""
        root, purpose = self._checked(root), _purpose("broadcast")
        part = self._seal(v, purpose) if self.rank == root else None
        with self._turn() as worker:
            data = _large_values.broadcast(worker, root, part, self.memory)
        value: T = self._open(data, purpose)
        return value

    def gather(self, v: T, root: int = 0) -> list[T] | None:
        """Returns every rank's value, by rank, at root, and None at the others."""
        return self._call("gather", root, [v]) or None

    def all_gather(self, v: T) -> list[T]:
        """Returns every rank's value, by rank."""
        return self._call("all_gather", 0, [v])

    def scatter(self, values: Sequence[T] | None, root: int = 0) -> T:
        """Returns, at rank i, root's values[i]."""
        value: T = self._call("scatter", root, self._one_each(values) if self.rank == self._checked(root) else [])[0]
        return value

    def reduce(self, v: T, op: Op[T], root: int = 0) -> T | None:
        """Returns the ranks' values combined in the order of the ranks at root, and None at the others.

        op must be associative. "sum" is `+`, and all three names work on arrays element by element.
        """
        return next(iter(self._reduce("reduce", root, v, op)), None)

    def all_reduce(self, v: T, op: Op[T]) -> T:
        """Is reduce with the result at every rank."""
        combine = _ops.function(op)
        # The worker divides a large array among the ranks, if all have the same layout. So that goes first in its place.
        layout = _Layout.of(v, op)
        value: T = self._reduce("all_reduce", 0, layout or v, op, lambda a, b: _Layout.combine(a, b) or combine(a, b))[0]
        if isinstance(value, _Layout):
            value = self._all_reduce_array(v, value) if value == layout else self._reduce("all_reduce", 0, v, op)[0]
        return value

    def scan(self, v: T, op: Op[T]) -> T:
        """Returns the values of the ranks from 0 up to and including this one, combined as by reduce."""
        value: T = self._reduce("scan", 0, v, op)[0]
        return value

    def reduce_scatter(self, values: Sequence[T], op: Op[T]) -> T:
        """Returns, at rank i, all ranks' values[i] combined as by reduce."""
        combine, purpose = _ops.function(op), _purpose("reduce_scatter", op)
        value: T = functools.reduce(combine, self._swap(values, purpose))
        return value

    def deliver(self, outbox: Mapping[int, T]) -> dict[int, T]:
        """Sends values to the ranks that outbox names, and returns those for this rank, by sender.

        It costs as much as two barriers and the messages, where all_to_all costs something for every pair of ranks.
        """
        parts = {self._checked(to): encode(v) for to, v in outbox.items()}
        if len(parts) < len(outbox):
            raise ValueError("two keys of the outbox name the same rank")
        with self._turn() as worker:

            def most(n: int) -> int:
                return int(self._combine(worker, "all_reduce", 0, n, max, "deliver")[0])

            inbox = _large_values.deliver(worker, [parts.get(to, []) for to in range(self.ranks)], self.memory, most)
        return {sender: decode(data) for sender, data in enumerate(inbox) if data}

    def all_to_all(self, values: Sequence[T]) -> list[T]:
        """Sends values[i] to rank i, and returns what each rank sent to this one."""
        return self._swap(values, "all_to_all")

    def shuffle(self, table: Any, by: str | Sequence[str], *, group: str = "") -> pa.Table:
        """Returns this rank's part of all ranks' rows. Rows with equal values in the columns `by` go to one rank.

        That rank depends on those values and the number of ranks alone, so tables that are
        shuffled by the same key can be joined. The table may be anything that `pyarrow.table` takes.

        It raises if the program has shuffled by a key that an engine would round to compare with this one, or the reverse:
        a decimal and a float32, or a time without a zone and one with. Shuffles of different `group`s are not compared.
        Give one to a table that is not joined with the others. It does not change where rows go.
        """
        from lockstep._worker import _hashing, _key_check, _shuffle

        keys = [by] if isinstance(by, str) else list(by)
        table, purpose = _shuffle.prepare(table, keys), _purpose(f"shuffle by {json.dumps(keys)}")
        own = _shuffle.describe(table), _key_check.traits_of(table, keys, group) if self.ranks > 1 else ()
        with self._turn() as worker:
            hasher = _hashing.Hasher(worker)
            self._keys = self._keys or _key_check.Keys(b"".join(worker.call("load_keys").parts))
            (everyones,) = self._combine(worker, "all_reduce", 0, {own: None}, operator.or_, purpose)
            self._keys.add(traits for _, traits in everyones)
            self._save_keys(worker)
            table = _shuffle.agree(table, [description for description, _ in everyones], hasher)
            streams = self._exchange(worker, _shuffle.split(table, keys, hasher, self.ranks))
        return _shuffle.merge(streams)

    def read(
        self,
        url: str | os.PathLike[str],
        columns: str | Iterable[str] | None = None,
        where: str | None = None,
        *,
        part: tuple[int, int] = (0, 1),
    ) -> pa.RecordBatchReader:
        """Returns this rank's share of a table that a `lockstep-input` comment declares, as a join would read it.

        The ranks' shares, one after another, are the table as it was when the job began. They are the same in every round,
        whatever the columns and the filter `where`, which is SQL. With `part=(i, n)` it returns the i-th of n slices of the
        share, counted from 0. It is no collective. The batches are read as they are needed, and only once.

        A column of INT96 timestamps is in nanoseconds, or in microseconds if it has dates beyond the years
        1677 to 2262. A value that its unit would change fails the job.
        """
        from lockstep._worker import _read

        return _read.read(self._turns, url, columns, where, part)

    def save(self, v: object) -> None:
        """Sets this rank's state for all later rounds."""
        part = encode(v)
        with self._turn() as worker:
            _state.save(worker, part, self.memory)
            self._has_saved = True
            self._save_keys(worker)

    def _save_keys(self, worker: Worker) -> None:
        """A saved state may hold a shuffled table, which a later round may join."""
        if self._keys and self._has_saved:
            worker.call("save_keys", 0, [[self._keys.to_save()]])

    def load(self) -> Any:
        """Returns what this rank last saved in an earlier round, or None."""
        with self._turn() as worker:
            data = _state.load(worker)
        return None if data is None else decode(data)

    def write(self, table: Any) -> None:
        """Adds a Parquet file to the job's output. The table may be anything that `pyarrow.table` takes."""
        with self._turn():  # A late call counts as such, even if it fails or writes nothing.
            pass
        from lockstep._arrow import _frames
        from lockstep._worker import _output

        table = _frames.as_table(table)
        # That is a frame made of no records, with or without an index. DuckDB refuses an output that has such a file.
        if not table.num_columns or not table.num_rows and table.column_names == [_frames.UNNAMED_INDEX]:
            return
        rows, parts = _output.file_of(table)
        with self._turn() as worker:
            worker.call("write", rows, parts)

    def _one_each(self, values: Sequence[T] | None) -> Sequence[T]:
        if values is None or isinstance(values, Mapping | Set) or len(values) != self.ranks or len(list(values)) != self.ranks:
            raise ValueError(f"give a list with one value for each of the {self.ranks} ranks")
        return values

    def _checked(self, rank: int) -> int:
        if not 0 <= operator.index(rank) < self.ranks:
            raise ValueError(f"there is no rank {rank} in a job of {self.ranks}")
        return operator.index(rank)

    def _call(self, name: str, root: int = 0, values: Iterable[Any] = ()) -> list[Any]:
        root, purpose = self._checked(root), _purpose(name)
        parts = [self._seal(v, purpose) for v in values]
        with self._turn() as worker:
            reply = worker.call(name, root, parts)
        reply.parts.reverse()  # Each is let go as soon as it is decoded, since together they may fill the step's memory.
        return [self._open(reply.parts.pop(), purpose) for _ in range(len(reply.parts))]

    def _reduce(self, name: str, root: int, v: Any, op: Op[Any], combine: Op[Any] | None = None) -> list[Any]:
        root, combine, purpose = self._checked(root), _ops.function(combine or op), _purpose(name, op)
        with self._turn() as worker:
            return self._combine(worker, name, root, v, combine, purpose)

    def _combine(self, worker: Worker, name: str, root: int, v: Any, combine: Callable[..., Any], purpose: str) -> list[Any]:
        reply = worker.call(name, root, [self._seal(v, purpose)])
        while reply.name == "combine":
            combined = combine(*[self._open(part, purpose) for part in reply.parts])
            reply = worker.call("combined", 0, [self._seal(combined, purpose)])
        return [self._open(part, purpose) for part in reply.parts]

    def _swap(self, values: Sequence[Any], purpose: str) -> list[Any]:
        parts = [self._seal(v, purpose) for v in self._one_each(values)]
        with self._turn() as worker:
            streams = self._exchange(worker, [(parts, True)])
            for stream in streams:
                self._check(stream, purpose)
        return [decode(without_note(stream)[0]) for stream in streams]

    def _seal(self, v: Any, purpose: str) -> Part:
        """Encodes a value with the call that it is for. The workers compare collectives, but know no ops or keys."""
        return with_note(encode(v), f"{self.rank} {purpose}")

    def _check(self, data: Data, purpose: str) -> None:
        rank, _, theirs = without_note(data)[1].partition(" ")
        if theirs == purpose:
            return
        (call, binding, key, *_), (their_call, their_binding, their_key, *_) = (f"{p}\0\0".split("\0") for p in (purpose, theirs))
        rule = "every rank must call the same collectives in the same order"
        if their_call != call:
            raise ValueError(f"rank {self.rank} called {call}, but rank {rank} called {their_call}: {rule}")
        if not self._order.add((rank, call), binding, their_binding):
            raise ValueError(f"ranks {self.rank} and {rank} called {call}, bound to the same values in different orders: {rule}")
        variables = key.partition(" ")[0]
        if variables == their_key.partition(" ")[0] and not self._order.add((rank, call, variables), key, their_key):
            raise ValueError(
                f"ranks {self.rank} and {rank} called {call} for the same values of `{variables}` in different orders, "
                "which would mix their results: loop over the keys in sorted order, or give all values in one call"
            )

    def _open(self, data: Data, purpose: str) -> Any:
        self._check(data, purpose)
        return decode(without_note(data)[0])

    def _all_reduce_array(self, array: Any, layout: _Layout) -> Any:
        parts = [[array.ravel().view("u1").data], [layout.dtype.encode()], [layout.op.encode()]]
        with self._turn() as worker:
            (data,) = worker.call("all_reduce_array", 0, parts).parts
        return sys.modules["numpy"].frombuffer(data, array.dtype).reshape(array.shape)

    def _exchange(self, worker: Worker, pieces: Iterable[tuple[Sequence[Part], bool]]) -> list[bytearray]:
        """Streams bytes from every rank to every rank. A piece has a part for each, and says if it is the last."""
        received = [bytearray() for _ in range(self.ranks)]

        def call(parts: Sequence[Part], last: bool) -> bool:
            _, done, arrived = worker.call("all_to_all", last, parts)
            for stream, more in zip(received, arrived, strict=True):
                stream += more
            return bool(done)

        for parts, last in pieces:
            done = call(parts, last)
        while not done:
            done = call([], True)
        return received


def _purpose(call: str, op: Op[Any] | None = None) -> str:
    """Returns what ranks compare of a call, between NULs: its name, the binding of its op, and the key of the loop around it."""
    described, binding = (call, "") if op is None else (f"{call} with {_ops.describe(op)}", _ops.binding(op))
    return f"{described}\0{binding}\0{_loop_keys.current()}"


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
