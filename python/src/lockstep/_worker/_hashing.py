"""Hashes of Arrow values. Equal values have equal hashes, whatever their types and their layout in memory.

The worker hashes a string as the number, time, truth value or UUID that it spells, if it spells one.
"""

import functools
import itertools
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from lockstep._arrow import _layouts
from lockstep._worker._connection import Worker

# The worker hashes a number by its value modulo this prime, as Python does. So 5, 5.0 and 5.00 agree.
PRIME = 2**61 - 1
SECONDS_IN_A_DAY = 86400
NULL = pa.scalar(0, pa.uint64())
ODD = pa.scalar(0x9E3779B97F4A7C15, pa.uint64())


class Hasher:
    def __init__(self, worker: Worker, is_exact: bool = False) -> None:
        """Unless it is exact, the decimal 0.1 has the hash of the double 0.1, which SQL calls equal to it.

        Times then count only by their whole microseconds.
        """
        self._worker, self._is_exact = worker, is_exact

    def exact(self) -> "Hasher":
        return Hasher(self._worker, is_exact=True)

    def of_rows(self, columns: Sequence[pa.Array]) -> pa.Array:
        hashes = self.of(columns[0])
        for column in columns[1:]:
            hashes = pc.add(pc.multiply(hashes, ODD), self.of(column))
        return hashes

    def of(self, a: pa.Array) -> pa.Array:
        if isinstance(a, pa.ExtensionArray):
            return self.of(a.storage)
        if types.is_dictionary(a.type):
            small = len(a.dictionary) <= len(a)
            return self.of(a.dictionary).take(a.indices).fill_null(NULL) if small else self.of(_layouts.decode(a))
        if a.null_count == len(a) or types.is_struct(a.type) and a.type.num_fields == 0:
            return pa.repeat(NULL, len(a))
        hashes = self._of_present(a)
        return pc.if_else(a.is_valid(), hashes, NULL) if a.null_count else hashes

    def _of_present(self, a: pa.Array) -> pa.Array:
        t = a.type
        if types.is_struct(t):
            # A sum, to which NULL adds nothing: structs are equal whatever the order of their members, and if one lacks a NULL.
            return functools.reduce(pc.add, map(self.of, a.flatten()))
        if types.is_union(t):
            return self._of_union(a)
        if types.is_nested(t):
            offsets, elements = _layouts.flatten(a)
            return self._ask("hash_bytes", 0, _bytes(pc.multiply(offsets, 8)), _bytes(self.of(elements)))
        if types.is_floating(t):
            return self._ask("hash_floats", 0, _bytes(a.cast(pa.float64())))
        if t == pa.uint64():
            return self.of(a.cast(pa.decimal128(20)))
        if types.is_integer(t) or types.is_boolean(t):
            return self._of_integers(a.cast(pa.int64()), 1)
        if types.is_decimal(t) and t.scale > 0 and not self._is_exact:
            return self.of(a.cast(pa.large_string()))
        if types.is_decimal(t):
            return self._of_integers(a, pow(10, -t.scale, PRIME))
        if types.is_date32(t):
            return self._of_integers(a, SECONDS_IN_A_DAY)
        if types.is_interval(t):
            return self.of(a.view(pa.binary(t.byte_width)))
        if getattr(t, "unit", None) == "ns" and not self._is_exact:  # DuckDB cuts durations so, and before 2.0 zoned times.
            return self._of_integers(pc.divide(a.view(pa.int64()), 1000), pow(10, -_layouts.UNIT_DIGITS["us"], PRIME))
        if types.is_temporal(t):
            return self._of_integers(a, pow(10, -_layouts.UNIT_DIGITS["ms" if types.is_date64(t) else t.unit], PRIME))
        a = a.cast(pa.large_binary())
        _, offsets, data = a.buffers()
        ends = memoryview(offsets).cast("B")[8 * a.offset : 8 * (a.offset + len(a) + 1)].cast("q")
        return self._ask("hash_bytes", 0, ends.cast("B"), memoryview(data or b"")[ends[0] : ends[-1]])

    def _of_integers(self, a: pa.Array, unit: int) -> pa.Array:
        return self._ask("hash_integers", a.type.byte_width, _bytes(a), unit.to_bytes(8, "little"))

    def _of_union(self, a: pa.UnionArray) -> pa.Array:
        a = pa.concat_arrays([a])  # The accessors below ignore a slice's offset.
        members = [self.of(a.field(i)) for i in range(a.type.num_fields)]
        starts = pa.array(itertools.accumulate(map(len, members), initial=0))
        within = a.offsets if a.type.mode == "dense" else pa.array(range(len(a)))
        member = pc.index_in(a.type_codes, pa.array(a.type.type_codes, pa.int8()))
        return pa.concat_arrays(members).take(pc.add(starts.take(member), within))

    def _ask(self, name: str, width: int, *parts: bytes | memoryview) -> pa.Array:
        (hashes,) = self._worker.call(name, width, [[part] for part in parts]).parts
        return pa.Array.from_buffers(pa.uint64(), len(hashes) // 8, [None, pa.py_buffer(hashes)])


def _bytes(a: pa.Array) -> memoryview:
    """Returns the values of an array of fixed width."""
    width = a.type.byte_width
    return memoryview(a.buffers()[1] or b"")[width * a.offset : width * (a.offset + len(a))]
