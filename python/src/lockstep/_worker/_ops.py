"""The ops of reductions. A tree combines the ranks' values in groups, so a result must not depend on the groups."""

import contextlib
import dis
import functools
import hashlib
import inspect
import itertools
import operator
import sys
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, Literal, TypeAlias, TypeVar

T = TypeVar("T")
Op: TypeAlias = Literal["sum", "min", "max"] | Callable[[T, T], T]

# How far the functions that an op is bound to are followed. One that calls itself is bound to itself.
DEEPEST = 2
# How much of the other values counts. An op may be bound to a whole table, and is looked at in every call.
DEEPEST_VALUE, MOST_PARTS, LONGEST = 3, 16, 1024


def function(op: Op[Any]) -> Callable[[Any, Any], Any]:
    op = _by_name(op)
    if "numpy" in sys.modules and isinstance(op, sys.modules["numpy"].ufunc) and op.signature is None:
        return functools.partial(_by_element, op)
    if callable(op):
        return op
    if op not in OPS:
        raise ValueError(f'op is {op!r}: give "sum", "min", "max" or a function')
    return OPS[op]


def _by_name(op: Op[Any]) -> Op[Any]:
    """Python's own functions have the faults that the ops of their names are there to avoid."""
    return "sum" if op is operator.add else "min" if op is min else "max" if op is max else op


def describe(op: Any, depth: int = DEEPEST) -> str:
    """Returns what ranks compare of an op. A function is known by its code, so it may be written twice.

    Of the values that it is bound to, only functions count: others may be a rank's own, such as the name of its log.
    """
    if isinstance(name := _by_name(op), str):
        return f'the op "{name}"'
    if isinstance(op, functools.partial):
        own = describe(op.func, depth)
    elif isinstance(op, FunctionType | MethodType) and hasattr(op, "__code__"):
        own = f"a function whose code has the hash {zlib.crc32(ascii(_essence(op.__code__, op.__doc__)).encode()):08x}"
    else:
        return f"the function {getattr(op, '__name__', type(op).__name__)}"
    used = [describe(v, depth - 1) for v in _bound(op) if depth and (inspect.isroutine(v) or type(v).__name__ == "ufunc")]
    return f"{own} ({', '.join(used)})" if used else own


def _bound(op: Any) -> list[Any]:
    if isinstance(op, functools.partial):
        return [*op.args, *(v for _, v in sorted(op.keywords.items()))]
    bound = [*(getattr(op, "__defaults__", None) or ()), *(getattr(op, "__kwdefaults__", None) or {}).values()]
    for cell in getattr(op, "__closure__", None) or ():
        with contextlib.suppress(ValueError):  # It is not set yet.
            bound.append(cell.cell_contents)
    return bound


def binding(op: Any) -> str:
    """Returns a hash of the plain values that an op is bound to, such as the name of a column."""
    return hashlib.blake2b(ascii(_plain(_by_name(op), DEEPEST_VALUE)).encode(), digest_size=8).hexdigest()


def _plain(v: Any, depth: int, user: object = None) -> object:
    """Of an object, only the attributes count that `user`, the function that is bound to it, may read."""
    if isinstance(v, str | bytes):
        return v[:LONGEST]
    if isinstance(v, int):
        return hex(v)  # Python refuses to spell a long one in decimal.
    if isinstance(v, float | operator.itemgetter | operator.attrgetter):
        return v
    parts: Iterable[Any] = ()
    if isinstance(v, tuple | list):
        parts = v
    elif isinstance(v, dict):
        parts = dict.values(v)
    elif isinstance(v, functools.partial):
        parts = v.func, *_bound(v)
    elif isinstance(v, FunctionType):
        parts = [part for bound in _bound(v) for part in _taken(bound, v)]
    elif callable(v) and not isinstance(v, type | BuiltinFunctionType):
        parts = _attributes(v.__self__, v.__func__) if isinstance(v, MethodType) else _attributes(v, type(v).__call__)
    elif isinstance(user, FunctionType | functools.partial):
        parts = _attributes(v, user)
    return [_plain(part, depth - 1, v) for part in list(itertools.islice(parts, MOST_PARTS if depth else 0))]


def _taken(bound: object, user: FunctionType) -> list[Any]:
    """Returns what a function picks by name out of a value in its closure or, if it does more with that, the value."""
    if type(bound).__module__.startswith("lockstep."):  # All that tells ranks' `r` apart is their own.
        return []
    for variable, cell in zip(user.__code__.co_freevars, user.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is not set yet.
            if cell.cell_contents is bound:
                picked = [_stored(bound, name) for name in _picks(user.__code__, variable)]
                return [bound] if any(part is None for part in picked) else picked
    return [bound]


@functools.cache
def _picks(code: CodeType, variable: str) -> list[str]:
    """Returns the attribute or key that follows each use of a free variable, or "" where none does."""
    uses = itertools.pairwise(i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG")
    after = [then for load, then in uses if load.opname == "LOAD_DEREF" and load.argval == variable]
    names = [str(then.argval) if then.opname.endswith(("_ATTR", "_CONST")) else "" for then in after]
    return names + [name for c in code.co_consts if isinstance(c, CodeType) for name in _picks(c, variable)]


def _attributes(owner: object, method: object) -> list[Any]:
    """Returns those of an object's attributes that a method names, or code that it may hand the object to."""
    names: set[str] = set()
    seen: set[FunctionType] = set()
    unread = deque([(method, 0)])  # Each comes with how many calls lie between it and the class.
    while unread:
        v, away = unread.popleft()
        if isinstance(v, property | staticmethod):
            unread.append((v.fget if isinstance(v, property) else v.__func__, away))
        elif type(v).__module__ == "functools":  # It wraps a function, as cache does.
            unread.append((getattr(v, "func", None) or getattr(v, "__wrapped__", None), away))
        elif isinstance(v, FunctionType) and v not in seen:
            seen.add(v)
            named, hands_on = _read(v.__code__, (*v.__code__.co_varnames, "")[0])
            names.update(named)
            unread += [(bound, away) for bound in _bound(v)]  # A decorator's wrapper is bound to the method.
            for name in named:
                members = [(vars(c)[name], away) for c in type(owner).__mro__ if name in vars(c)]
                unread += members if "super" in named else members[:1]
            if (hands_on or away) and away < DEEPEST:
                unread += [(helper, away + 1) for helper in _helpers(v, named)]
    return [_stored(owner, name) for name in sorted(names) if _stored(owner, name) is not None]


def _stored(owner: object, name: str) -> Any:
    """Returns an attribute if it is an entry, a slot, a tuple's field or a dict's key. A property could do anything."""
    is_field = isinstance(owner, tuple) and name in getattr(owner, "_fields", ())
    if is_field or inspect.ismemberdescriptor(getattr(type(owner), name, None)):
        return getattr(owner, name, None)
    with contextlib.suppress(AttributeError, KeyError):
        return object.__getattribute__(owner, "__dict__")[name]  # Unlike getattr, this runs no __getattr__.
    return dict.get(owner, name) if isinstance(owner, dict) else None


@functools.cache
def _read(code: CodeType, variable: str) -> tuple[list[str], bool]:
    """Returns the names in some code, and whether it does more with a variable than use its attributes."""
    names, hands_on = set(code.co_names), False
    for load, then in itertools.pairwise(i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG"):
        if "LOAD_FAST" in load.opname or load.opname == "LOAD_DEREF":
            *others, last = load.argval if isinstance(load.argval, tuple) else [load.argval]
            hands_on |= variable in others or variable == last and not then.opname.endswith(("_ATTR", "_METHOD"))
    for inner_names, inner_hands_on in (_read(c, variable) for c in code.co_consts if isinstance(c, CodeType)):
        names, hands_on = names.union(inner_names), hands_on or inner_hands_on
    return sorted(names), hands_on


def _helpers(caller: FunctionType, names: list[str]) -> list[object]:
    """Returns the globals that a function names, and what it names of those that are modules or classes."""
    found = [*_bound(caller), *(caller.__globals__[name] for name in names if name in caller.__globals__)]
    return found + [vars(v)[name] for v in found if isinstance(v, type | ModuleType) for name in names if name in vars(v)]


class Order:
    """Notices that another rank has made the same reductions as this one in another order.

    That two ranks' bindings differ in one call shows nothing, since a value may be a rank's own.
    """

    def __init__(self) -> None:
        self._surplus: dict[object, Counter[str]] = {}

    def add(self, peer: object, own: str, theirs: str) -> bool:
        """Takes in a call. Returns False if the two ranks, though they differ in it, have now used just the same bindings."""
        if own == theirs:
            return True
        surplus = self._surplus.setdefault(peer, Counter())
        surplus.update({own: 1, theirs: -1})
        return any(surplus.values())


def _essence(code: CodeType, doc: str | None = None) -> tuple[Any, ...]:
    constants = [c for c in code.co_consts if isinstance(c, int | float | str | CodeType) and c != doc]
    return code.co_code, code.co_names, [_essence(c) if isinstance(c, CodeType) else c for c in constants]


def _is_ndarray(v: object) -> bool:
    return "numpy" in sys.modules and isinstance(v, sys.modules["numpy"].ndarray)


def _by_element(combine: Callable[[Any, Any], Any], a: Any, b: Any) -> Any:
    """Refuses arrays that a library would stretch to one shape. A single number still goes with any array."""
    if not any(getattr(v, "shape", ()) for v in (a, b)):
        return combine(a, b)
    shapes = [tuple(v.shape if hasattr(v, "shape") else sys.modules["numpy"].shape(v)) for v in (a, b) if _has_elements(v)]
    if shapes[0] != shapes[-1]:
        raise ValueError(f"ranks gave a reduction arrays of different shapes, {shapes[0]} and {shapes[-1]}")
    result = combine(a, b)
    if hasattr(result, "axes") and result.shape != shapes[0]:  # pandas gives NaN for a label that one side lacks.
        raise ValueError("ranks gave a reduction different labels: give it an op such as `lambda a, b: a.add(b, fill_value=0)`")
    return result


def _has_elements(v: Any) -> bool:
    return bool(getattr(v, "shape", ())) or isinstance(v, list | tuple) and "numpy" in sys.modules


def _extreme(name: str, beats: Callable[[Any, Any], Any], a: Any, b: Any) -> Any:
    """Passes NaN on, as NumPy does. Python's min and max drop either it or the other value, whichever comes second."""
    if _is_ndarray(a) or _is_ndarray(b):
        return _by_element(getattr(sys.modules["numpy"], name), a, b)
    for v in (a, b):
        if v != v:
            return v
    if beats(b, a):
        return b
    with contextlib.suppress(TypeError):  # A class that has only `<` cannot tell a tie from no order.
        if not (a < b or a > b or a <= b):
            raise ValueError(f"the {name} of {a!r:.200} and {b!r:.200} is not defined: neither is the larger, and they differ")
    return a


OPS: dict[str, Callable[[Any, Any], Any]] = {
    "sum": functools.partial(_by_element, operator.add),
    "min": functools.partial(_extreme, "minimum", operator.lt),
    "max": functools.partial(_extreme, "maximum", operator.gt),
}
