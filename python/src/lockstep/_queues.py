"""The queues that the job's threads wait on between two steps.

Such a thread is lost with its worker, and the new Python's queue then has nobody to take its tasks
(internal/python/leftover.go). The two Pythons know a queue by the way to it from a module's globals.
"""

import contextlib
import itertools
import sys
from collections.abc import Iterator
from types import GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any

from lockstep._reach import travels

# The search is short, since a global may hold all of a rank's data.
DEEPEST, MOST_MEMBERS, MOST_VALUES, LONGEST_KEY = 3, 1000, 10_000, 100


class Queues:
    def __init__(self) -> None:
        self._saved: set[str] = set()
        self._lost: set[str] | None = None
        self._served: set[int] = set()

    def begin(self, saved: list[str]) -> None:
        """Takes the names that the rank has saved. Those before the first step are an earlier Python's."""
        self._saved = set(saved)
        self._lost = set(saved) if self._lost is None else self._lost

    def end(self, served: list[object], at_work: bool) -> list[str]:
        """Returns the names that are yet to be saved, and that of a queue which has lost its thread and holds a task."""
        earlier, self._served = self._served, set(map(id, served))
        found = dict(_find()) if self._lost or self._served - earlier else {}
        names = {name for name, tasks in found.items() if id(tasks) in self._served}
        self._lost = (self._lost or set()) - names
        # A thread that is at work may be the new one, with tasks yet to take.
        unserved = [name for name in self._lost if not at_work and name in found and not found[name].empty()]
        return [" ".join(sorted(names - self._saved)), min(unserved, default="")]


def _find() -> Iterator[tuple[str, Any]]:
    """Yields the queues near the globals of the job's modules, under names that have no spaces."""
    # To import it would hide a module of the job's with that name.
    kind: Any = _members(sys.modules.get("queue")).get("Queue")
    level: list[tuple[str, Any]] = [
        (name, module)
        for name, module in sys.modules.copy().items()
        if type(module) is ModuleType and travels(vars(module)) and name.partition(".")[0] != "lockstep"
    ]
    for _ in range(DEEPEST if isinstance(kind, type) else 0):
        below = ((name, key, value) for name, holder in level for key, value in _members(holder).items())
        level = [
            (f"{name}.{key}", value)
            for name, key, value in itertools.islice(below, MOST_VALUES)
            if _is_a_name(key) and not issubclass(type(value), ModuleType)
        ]
        yield from ((ascii(name).replace(" ", "_"), value) for name, value in level if issubclass(type(value), kind))


def _is_a_name(key: object) -> bool:
    if type(key) is int:
        return key.bit_length() <= LONGEST_KEY
    return type(key) is str and len(key) <= LONGEST_KEY and not key.startswith("__")


def _members(value: Any) -> dict[Any, Any]:
    """Returns a copy, since other threads may change them."""
    with contextlib.suppress(Exception):
        if issubclass(type(value), type) and not travels(vars(sys.modules[value.__module__])):
            return {}  # The methods of the libraries' classes would use the search up.
        if type(value) is list or type(value) is tuple:
            return dict(enumerate(value[:MOST_MEMBERS]))
        if type(value) is dict or not _may_be_a_proxy(type(value)):
            members = value if type(value) is dict else object.__getattribute__(value, "__dict__")
            return dict(members) if len(members) <= MOST_MEMBERS else {}
    return {}


def _may_be_a_proxy(kind: type) -> bool:
    """To ask one for its `__dict__` may make the object that it stands for, or run any other code."""
    plain = type(None), GetSetDescriptorType, MemberDescriptorType
    return any("__getattr__" in space or type(space.get("__dict__")) not in plain for space in map(vars, kind.__mro__))
