"""Values as bytes. NumPy arrays and Arrow tables travel as their own buffers, also inside other values, which are pickled."""

import ast
import itertools
import pickle
import sys
from typing import Any

from lockstep._worker._connection import Data, Part

# A value's last byte says what it is. What describes it comes last too, so that its buffers stay aligned.
ARRAY, TABLE, PICKLE, NOTED = b"A", b"T", b"P", b"N"
ALIGNMENT = 16  # bytes, of the widest number
USER_DEFINED = 2  # as `isbuiltin` of a dtype


def is_array(value: Any) -> bool:
    """Reports whether a value is a NumPy array and nothing but its bytes. A program that has one has imported NumPy."""
    numpy = sys.modules.get("numpy")
    return numpy is not None and type(value) is numpy.ndarray and value.itemsize > 0 and _can_be_described(value.dtype)


def _can_be_described(dtype: Any) -> bool:
    """NumPy describes another library's type, such as bfloat16, as bare bytes. It drops metadata, and the order of fields."""
    if dtype.hasobject or dtype.metadata or dtype.isbuiltin == USER_DEFINED:
        return False
    if dtype.names is None:
        return dtype.subdtype is None or _can_be_described(dtype.base)
    fields = [dtype.fields[name][:2] for name in dtype.names]
    in_order = all(start + t.itemsize <= after for (t, start), (_, after) in itertools.pairwise(fields))
    return dtype.type is sys.modules["numpy"].void and in_order and all(_can_be_described(t) for t, _ in fields)


def is_table(value: Any) -> bool:
    """Reports whether a value is an Arrow table that a stream keeps as it is."""
    if "pyarrow" not in sys.modules or not isinstance(value, sys.modules["pyarrow"].Table):
        return False
    from lockstep._arrow._layouts import can_stream

    return all(map(can_stream, value.schema.types))


def encode(value: Any) -> Part:
    if is_array(value):
        from numpy.lib.format import dtype_to_descr

        layout = repr((dtype_to_descr(value.dtype), value.shape))
        return [value.ravel().view("u1").data, *trailer(layout), ARRAY]
    if is_table(value):
        import pyarrow as pa

        stream = _Buffers()
        with pa.ipc.new_stream(stream, value.schema) as writer:
            writer.write_table(value)
        return [*stream.buffers, TABLE]
    return [*_Pickler().buffers_of(value), PICKLE]


def decode(data: Data | memoryview) -> Any:
    """An array or a table keeps data as its memory."""
    body, kind = memoryview(data)[:-1], data[-1:]
    if kind == ARRAY:
        import numpy

        body, layout = without_trailer(body)
        description, shape = ast.literal_eval(layout)
        return numpy.frombuffer(body, numpy.lib.format.descr_to_dtype(description)).reshape(shape)
    if kind == TABLE:
        import pyarrow as pa

        return pa.ipc.open_stream(pa.py_buffer(body)).read_all()
    body, sizes = without_trailer(body)
    inner = []
    for size in map(int, sizes.split()):
        inner.append(body[:size])
        body = body[size + -size % ALIGNMENT :]
    return pickle.loads(body, buffers=inner)


def with_note(value: Part, note: str) -> Part:
    """It ends in a letter, as every encoded value does. The note's length could pass for the mark of a value in pieces."""
    return [*value, *trailer(note), NOTED]


def without_note(data: Data) -> tuple[memoryview, str]:
    return without_trailer(memoryview(data)[:-1])


def trailer(text: str) -> Part:
    data = text.encode()
    return [data, len(data).to_bytes(4)]


def without_trailer(data: Data | memoryview) -> tuple[memoryview, str]:
    view = memoryview(data)
    end = len(view) - 4 - int.from_bytes(view[-4:])
    return view[:end], str(view[end:-4], "utf-8")


class _Buffers:
    """A file that keeps what is written to it without copying it. A value may fill most of the step's memory."""

    closed = False

    def __init__(self) -> None:
        self.buffers: list[Any] = []

    def write(self, data: Any) -> None:
        self.buffers.append(data)


class _Pickler(pickle.Pickler):
    """Leaves the buffers in a value where they are. They are sent before the pickle, and their sizes after it."""

    def __init__(self) -> None:
        self._file = _Buffers()
        self._inner: list[Part] = []
        # What each stand-in is for. It is kept too, so that its id stays its own.
        self._encoded: dict[int, tuple[pickle.PickleBuffer, Part]] = {}
        inner, encoded = self._inner, self._encoded  # A cycle through self would keep the buffers until a collection.

        def set_aside(buffer: pickle.PickleBuffer) -> None:
            inner.append(encoded[id(buffer)][1] if id(buffer) in encoded else [buffer.raw()])

        super().__init__(self._file, pickle.HIGHEST_PROTOCOL, buffer_callback=set_aside)

    def reducer_override(self, value: Any) -> Any:
        if not is_array(value) and not is_table(value):
            return NotImplemented
        stand_in = pickle.PickleBuffer(bytearray(1))
        self._encoded[id(stand_in)] = stand_in, encode(value)
        return decode, (stand_in,)

    def buffers_of(self, value: Any) -> Part:
        self.dump(value)
        buffers, sizes = [], [sum(map(len, part)) for part in self._inner]
        for part, size in zip(self._inner, sizes, strict=True):
            buffers += [*part, bytes(-size % ALIGNMENT)]
        return [*buffers, *self._file.buffers, *trailer(" ".join(map(str, sizes)))]
