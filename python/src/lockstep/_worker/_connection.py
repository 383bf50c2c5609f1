"""The connection to the worker that runs this process. internal/python/message.go has the format."""

import contextlib
import io
import mmap
import os
import socket
import struct
import sys
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, NoReturn, TypeAlias

# A part of a message, as buffers of bytes that need not be joined.
Part: TypeAlias = Sequence[Any]
Data: TypeAlias = bytearray | mmap.mmap

LARGE = 8 << 20  # bytes
HEADER = struct.Struct("<16sqq")


class Message(NamedTuple):
    name: str
    number: int
    parts: list[Data]


class Outgoing(io.RawIOBase):
    """A file in memory for a Part. It grows without being copied, and gives its memory up as the worker takes its bytes."""

    def __init__(self) -> None:
        self._data = mmap.mmap(-1, LARGE, mmap.MAP_PRIVATE)

    def __len__(self) -> int:
        return self._data.tell()

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        if (size := len(self) + len(data)) > len(self._data):
            self._data.resize(size + LARGE)
        return self._data.write(data)

    def view(self) -> memoryview:
        return memoryview(self._data)[: len(self)]

    def drain(self) -> Iterator[memoryview]:
        for start in range(0, len(self), LARGE):
            yield self.view()[start : start + LARGE]
            self._data.madvise(mmap.MADV_DONTNEED, start, LARGE)


class Worker:
    def __init__(self, descriptor: int) -> None:
        connection = socket.socket(fileno=descriptor)
        connection.set_inheritable(False)
        connection.setblocking(True)
        self._in, self._out = connection.makefile("rb"), connection.makefile("wb")
        self._sending = False

    def call(self, name: str, number: int = 0, parts: Sequence[Part] = ()) -> Message:
        self.send(name, number, parts)
        return self.receive()

    def fail(self, name: str, reason: str) -> NoReturn:
        """Ends the job, even in the middle of a call. The worker then ends this process."""
        if self._sending:  # The worker would take it for the rest of a message. It takes this for a crash.
            print(reason, file=sys.stderr, flush=True)
            os._exit(1)
        self.send(name, 0, [[reason.encode(errors="backslashreplace")]])
        while self._in.read1():  # The worker reads again only once an earlier call's answer is taken.
            pass
        raise SystemExit("the worker has gone")

    def send(self, name: str, number: int = 0, parts: Sequence[Part] = ()) -> None:
        sizes = [sum(len(buffer) for buffer in part) for part in parts]
        self._sending = True
        self._out.write(HEADER.pack(name.encode(), number, len(parts)) + struct.pack(f"<{len(parts)}q", *sizes))
        for part in parts:
            for buffer in part:
                self._out.writelines(buffer.drain() if isinstance(buffer, Outgoing) else [buffer])
        self._out.flush()
        self._sending = False

    def receive(self) -> Message:
        name, number, count = HEADER.unpack(self._read(HEADER.size))
        sizes = struct.unpack(f"<{count}q", self._read(8 * count))
        return Message(name.rstrip(b"\0").decode(), number, [self._read(size) for size in sizes])

    def _read(self, size: int) -> Data:
        data = allocate(size)
        if self._in.readinto(data) != size:
            raise SystemExit("the worker has gone")
        return data


def allocate(size: int) -> Data:
    """Touching small pages for the first time takes longer than the transfer that fills them."""
    if size < LARGE:
        return bytearray(size)
    data = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        data.madvise(mmap.MADV_HUGEPAGE)
    return data
