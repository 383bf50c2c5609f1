"""A rank's state. The worker has no room for a copy of a large one, which therefore passes through it in pieces."""

from collections.abc import Callable, Iterator

from lockstep._worker._connection import Data, Message, Part, Worker, allocate

# As parts of the step's memory: the largest state that the worker keeps whole, and a piece of a larger one.
WHOLE, PIECE = 4, 16
# Ends what is saved in a large state's place, which is its size. No encoded value ends so.
IN_PIECES = b"#"


def save(worker: Worker, value: Part, memory: int) -> None:
    size = sum(map(len, value))
    if size > memory // WHOLE:
        for number, piece in enumerate(pieces(value, memory // PIECE)):
            worker.call("save_piece", number, [piece])
        value = [b"%d" % size, IN_PIECES]
    worker.call("save", 0, [value])


def pieces(value: Part, size: int) -> Iterator[Part]:
    piece: list[memoryview] = []
    room = size
    for buffer in value:
        rest = memoryview(buffer)
        while len(rest) > room:
            yield [*piece, rest[:room]]
            piece, rest, room = [], rest[room:], size
        piece.append(rest)
        room -= len(rest)
    yield piece


def load(worker: Worker) -> Data | None:
    saved = next(iter(worker.call("load").parts), None)
    return saved and whole(saved, lambda number: worker.call("load_piece", number))


def whole(first: Data, fetch: Callable[[int], Message]) -> Data:
    """Returns a value, given what came in its place and a way to its pieces."""
    if first[-1:] != IN_PIECES:
        return first
    data, filled, number = allocate(int(first[:-1])), 0, 0
    while filled < len(data):
        (piece,) = fetch(number).parts
        memoryview(data)[filled : filled + len(piece)] = piece
        filled, number = filled + len(piece), number + 1
    return data
