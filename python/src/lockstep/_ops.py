"""The ops of reductions. A tree combines the ranks' values in groups, so a result must not depend on the groups."""

import contextlib
import functools
import inspect
import operator
import sys
import zlib
from collections.abc import Callable
from types import CodeType, FunctionType, MethodType
from typing import Any, Literal, TypeAlias, TypeVar

T = TypeVar("T")
Op: TypeAlias = Literal["sum", "min", "max"] | Callable[[T, T], T]

# How far the functions that an op is bound to are followed. One that calls itself is bound to itself.
DEEPEST = 2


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
        own, bound = describe(op.func, depth), [*op.args, *(v for _, v in sorted(op.keywords.items()))]
    elif isinstance(op, FunctionType | MethodType) and hasattr(op, "__code__"):
        own = f"a function whose code has the hash {zlib.crc32(ascii(_essence(op.__code__, op.__doc__)).encode()):08x}"
        bound = [*(getattr(op, "__defaults__", None) or ())]
        for cell in getattr(op, "__closure__", None) or ():
            with contextlib.suppress(ValueError):  # It is not set yet.
                bound.append(cell.cell_contents)
    else:
        return f"the function {getattr(op, '__name__', type(op).__name__)}"
    used = [describe(v, depth - 1) for v in bound if depth and (inspect.isroutine(v) or type(v).__name__ == "ufunc")]
    return f"{own} ({', '.join(used)})" if used else own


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
