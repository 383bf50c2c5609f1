"""Broadcasts and deliveries. A worker copies what it sends and receives, so large values pass through it in pieces."""

from collections.abc import Callable

from lockstep._worker._connection import Data, Part, Worker
from lockstep._worker._state import IN_PIECES, PIECE, pieces, whole


def broadcast(worker: Worker, root: int, value: Part | None, memory: int) -> Data:
    """Only root gives a value."""
    turns = [] if value is None else [value]
    if value is not None and (size := sum(map(len, value))) > memory // PIECE:
        turns = [[b"%d" % size, IN_PIECES], *pieces(value, memory // PIECE)]
    (first,) = worker.call("broadcast", root, turns[:1]).parts
    return whole(first, lambda number: worker.call("broadcast", root, turns[number + 1 : number + 2]))


def deliver(worker: Worker, outbox: list[Part], memory: int, most: Callable[[int], int]) -> list[Data]:
    """Takes a value for each rank, and returns one from each. An empty one is none. `most` gives all ranks' largest number."""
    sizes = [sum(map(len, value)) for value in outbox]
    turns = sum(sizes) // (memory // PIECE) + 1
    unsent = [pieces(value, size // turns + 1) for value, size in zip(outbox, sizes, strict=True)]

    def turn() -> list[Data]:
        return worker.call("deliver", 0, [next(rest, []) for rest in unsent]).parts

    inbox = turn()
    for _ in range(most(turns) - 1):
        for sender, piece in enumerate(turn()):
            if piece:
                so_far = inbox[sender]
                inbox[sender] = so_far = so_far if isinstance(so_far, bytearray) else bytearray(so_far)
                so_far += piece
    return inbox
