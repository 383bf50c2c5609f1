"""Finds the key for which a loop makes a collective: see journal/bugs/sums-in-another-order-are-mixed-up.md.

In `for gene, n in counts.items(): totals[gene] = r.all_reduce(n, "sum")`, each rank's dict may have an order of its own.
The calls do not show that, but the caller's source says which variable names the result, and its frame has the value.
"""

import ast
import functools
import inspect
import itertools
import sys
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from types import CodeType, FrameType
from typing import NamedTuple


class _Key(NamedTuple):
    variable: str
    #: Unless the result is stored under it, only text counts. A number may be a rank, and ranks rightly take turns.
    is_stored_under: bool


def current() -> str:
    """Returns the variables that name the result of the Round's running call, a space and a hash of their values, or ""."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    while frame:
        loader = getattr(frame.f_globals.get("__spec__"), "loader", None)
        if not isinstance(loader, SourceFileLoader) or loader.path != frame.f_code.co_filename:
            break
        keys, is_returned = _keys_at(loader, frame.f_code, frame.f_lasti)
        if keys and (values := _values(frame, keys)):
            with suppress(TypeError):  # A tuple may hold a list.
                return f"{','.join(values)} {hash(tuple(values.values()))}"
        frame = frame.f_back if is_returned else None
    return ""


def _values(frame: FrameType, keys: tuple[_Key, ...]) -> dict[str, Hashable]:
    variables = frame.f_locals
    found = ((key, variables.get(key.variable)) for key in keys)
    # The hash of None is its address before Python 3.12.
    values = {key.variable: "" if v is None else v for key, v in found if key.is_stored_under or isinstance(v, str | None)}
    if isinstance(variables, dict):  # Before 3.13 it is a copy that the frame keeps, and would keep deleted tables alive.
        variables.clear()
    return values


@functools.cache
def _keys_at(loader: SourceFileLoader, code: CodeType, instruction: int) -> tuple[tuple[_Key, ...], bool]:
    """Returns the keys of the call at an instruction, and whether its function returns the result."""
    _, line, _, column = next(itertools.islice(code.co_positions(), instruction // 2, None))
    holds_its_locals = not code.co_flags & inspect.CO_OPTIMIZED or not {"locals", "vars"}.isdisjoint(code.co_names)
    if holds_its_locals or not (path := _paths_to_calls(loader).get((line, column))):
        return (), False
    call = path[-1]
    start = max(i for i, node in enumerate(path) if isinstance(node, ast.stmt | ast.Lambda))
    stored_under, looked_up = _variables(_places(path[start:])), _variables(_indexes([call]))
    keys: dict[str, _Key] = {}
    for loop, each in _loops(path):
        names_result = (looked_up | _key_of_items(each)) & _variables([loop], but=call)
        keys |= {
            name: _Key(name, name in stored_under)
            for name in _variables([each.target], ast.Store) & (stored_under | names_result)
        }
    return tuple(sorted(keys.values())), isinstance(path[start], ast.Return | ast.Lambda)


@functools.cache
def _paths_to_calls(loader: SourceFileLoader) -> dict[tuple[int | None, int | None], list[ast.AST]]:
    """Returns each call of a file, after the nodes that hold it, by the line and the column at which it ends."""
    paths: dict[tuple[int | None, int | None], list[ast.AST]] = {}
    unseen: list[list[ast.AST]] = []
    with suppress(OSError, SyntaxError, RecursionError):  # A library may have been replaced. The program is as it was submitted.
        unseen.append([ast.parse(loader.get_data(loader.path))])
    while unseen:
        path = unseen.pop()
        if isinstance(node := path[-1], ast.Call):
            paths[node.end_lineno, node.end_col_offset] = path
        unseen += ([*path, child] for child in ast.iter_child_nodes(node))
    return paths


def _loops(path: list[ast.AST]) -> Iterator[tuple[ast.AST, ast.For | ast.comprehension]]:
    """Yields the loops around a call, each with its `for`."""
    for node in path:
        if isinstance(node, ast.For):
            yield node, node
        yield from ((node, each) for each in getattr(node, "generators", ()))


def _key_of_items(each: ast.For | ast.comprehension) -> set[str]:
    match each:
        case ast.AST(target=ast.Tuple(elts=[key, _]), iter=ast.Call(func=ast.Attribute(attr="items"))):
            return _variables([key], ast.Store)
    return set()


def _places(statement: list[ast.AST]) -> Iterator[ast.AST]:
    """Yields the keys under which a statement stores a call's result, given the path between them."""
    for node in statement:
        match node:
            case ast.Assign(targets=targets):
                yield from _indexes(targets)
            case ast.AugAssign(target=target):
                yield from _indexes([target])
            case ast.DictComp(key=key) if key not in statement:
                yield key


def _indexes(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
    return (part.slice for node in nodes for part in ast.walk(node) if isinstance(part, ast.Subscript))


def _variables(nodes: Iterable[ast.AST], use: type[ast.AST] = ast.Load, but: ast.AST | None = None) -> set[str]:
    parts = {part for node in nodes for part in ast.walk(node)}.difference(ast.walk(but) if but else ())
    return {part.id for part in parts if isinstance(part, ast.Name) and isinstance(part.ctx, use)}
