"""The queues that the job's threads wait on between two steps.

Such a thread is lost with its worker, and the new Python's queue then has nobody to take its tasks
(internal/python/leftover.go). The two Pythons know a queue by the way to it from a module's globals.
"""

import contextlib
import itertools
import sys
from collections import deque
from collections.abc import Callable, Iterator
from enum import Enum
from types import GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any

from lockstep._reach import travels

# The search is short, since a global may hold all of a rank's data.
DEEPEST, MOST_MEMBERS, MOST_VALUES, LONGEST_KEY = 3, 1000, 10_000, 100
# Numbers and strings lead nowhere, and are quickly passed over. They count only against this.
MOST_MET = 200_000

Members = list[tuple[Any, Any]]
# Each value comes after the product of the lengths of the containers on the way to it, itself included, and its name.
Level = list[tuple[int, str, Any]]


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
        found = [*_find(False), *_find(True)] if self._lost or self._served - earlier else []
        names = {name for name, tasks in found if id(tasks) in self._served}
        self._lost = (self._lost or set()) - names
        # A thread that is at work may be the new one, with tasks yet to take.
        unserved = [name for name, tasks in found if not at_work and name in self._lost and not tasks.empty()]
        return [" ".join(sorted(names - self._saved)), min(unserved, default="")]


def _find(data_last: bool) -> Iterator[tuple[str, Any]]:
    """Yields the queues near the globals of the job's modules, under names that have no spaces.

    It takes the globals as they were defined, or the smallest first. Either way, some data would use the search up.
    """
    # To import it would hide a module of the job's with that name.
    kind: Any = dict(_attributes(sys.modules.get("queue"))).get("Queue")
    level: Level = [
        (1, name, module)
        for name, module in sys.modules.copy().items()
        if type(module) is ModuleType and travels(vars(module)) and name.partition(".")[0] != "lockstep"
    ]
    for _ in range(DEEPEST if isinstance(kind, type) else 0):
        if data_last:
            level.sort(key=lambda found: found[0])
        level = [*_below(level, _attributes), *_below(level, _items)]
        yield from ((ascii(name).replace(" ", "_"), value) for _, name, value in level if issubclass(type(value), kind))


def _below(level: Level, members: Callable[[Any], Members]) -> Level:
    met = itertools.islice(((length, name, *member) for length, name, holder in level for member in members(holder)), MOST_MET)
    below = ((length, name, _name(key), value) for length, name, key, value in met if not _is_plain(value))
    return [
        (length * max(_length(value), 1), f"{name}.{key}", value)
        for length, name, key, value in itertools.islice(below, MOST_VALUES)
        if not key.startswith("__") and not issubclass(type(value), ModuleType)
    ]


def _is_plain(value: Any) -> bool:
    return value is None or issubclass(type(value), (int, float, str, bytes))


def _name(key: Any, nested: bool = False) -> str:
    """Returns a name that is the same in every Python. The keys that have none share one."""
    if issubclass(type(key), Enum):
        key = dict(_attributes(key)).get("_name_")
    if issubclass(type(key), tuple) and not nested:
        return ",".join(_name(part, True) for part in itertools.islice(tuple.__iter__(key), LONGEST_KEY))[:LONGEST_KEY]
    if type(key) is int and key.bit_length() <= LONGEST_KEY:
        return str(key)
    return key[:LONGEST_KEY] if type(key) is str else "?"


def _container(value: Any) -> Any:
    """Returns the built-in type whose methods read the items, since those of a subclass may run any code."""
    return next((kind for kind in (dict, list, tuple, deque) if issubclass(type(value), kind)), None)


def _length(value: Any) -> int:
    return int(kind.__len__(value)) if (kind := _container(value)) else 0


def _items(value: Any) -> Members:
    """Returns a copy, since other threads may change them."""
    with contextlib.suppress(RuntimeError):
        if kind := _container(value):
            return list(itertools.islice(dict.items(value) if kind is dict else enumerate(kind.__iter__(value)), MOST_MEMBERS))
    return []


def _attributes(value: Any) -> Members:
    found: Members = []
    with contextlib.suppress(Exception):
        if issubclass(type(value), type) and not travels(vars(sys.modules[value.__module__])):
            return []  # The methods of the libraries' classes would use the search up.
        for space in map(vars, type(value).__mro__):
            for name, slot in space.items() if "__slots__" in space else ():
                with contextlib.suppress(AttributeError):
                    found += [(name, slot.__get__(value))] if type(slot) is MemberDescriptorType else []
        if not _may_be_a_proxy(type(value)):
            space = object.__getattribute__(value, "__dict__")
            found += itertools.islice(dict.items(space) if issubclass(type(space), dict) else space.items(), MOST_VALUES)
    return found


def _may_be_a_proxy(kind: type) -> bool:
    """To ask one for its `__dict__` may make the object that it stands for, or run any other code."""
    plain = type(None), GetSetDescriptorType, MemberDescriptorType
    return any("__getattr__" in space or type(space.get("__dict__")) not in plain for space in map(vars, kind.__mro__))
