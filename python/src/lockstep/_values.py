"""Values as bytes. NumPy arrays and Arrow tables travel as their own buffers, also inside other values, which are pickled."""

import ast
import io
import pickle
import sys
from typing import Any

from lockstep._worker import Data, Part

# A value's last byte says what it is. What describes it comes last too, so that its buffers stay aligned.
ARRAY, TABLE, PICKLE = b"A", b"T", b"P"


def is_array(value: Any) -> bool:
    """Reports whether a value is a NumPy array and nothing but its bytes. A program that has one has imported NumPy."""
    numpy = sys.modules.get("numpy")
    return numpy is not None and type(value) is numpy.ndarray and not value.dtype.hasobject and value.itemsize > 0


def is_table(value: object) -> bool:
    return "pyarrow" in sys.modules and isinstance(value, sys.modules["pyarrow"].Table)


def encode(value: Any) -> Part:
    if is_array(value):
        from numpy.lib.format import dtype_to_descr

        layout = repr((dtype_to_descr(value.dtype), value.shape)).encode()
        return [value.ravel().view("u1").data, layout, len(layout).to_bytes(4), ARRAY]
    if is_table(value):
        import pyarrow as pa

        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, value.schema) as writer:
            writer.write_table(value)
        return [sink.getvalue(), TABLE]
    pickled = io.BytesIO()
    _Pickler(pickled, pickle.HIGHEST_PROTOCOL).dump(value)
    return [pickled.getbuffer(), PICKLE]


def decode(data: Data) -> Any:
    """An array or a table keeps data as its memory."""
    body, kind = memoryview(data)[:-1], data[-1:]
    if kind == ARRAY:
        import numpy

        end = len(body) - 4 - int.from_bytes(body[-4:])
        description, shape = ast.literal_eval(str(body[end:-4], "utf-8"))
        return numpy.frombuffer(body[:end], numpy.lib.format.descr_to_dtype(description)).reshape(shape)
    if kind == TABLE:
        import pyarrow as pa

        return pa.ipc.open_stream(pa.py_buffer(body)).read_all()
    return pickle.loads(body)


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if is_array(value) or is_table(value):
            return decode, (bytearray().join(encode(value)),)
        return NotImplemented
