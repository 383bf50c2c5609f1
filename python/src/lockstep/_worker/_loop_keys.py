"""Finds the key for which a loop makes a collective: see journal/bugs/sums-in-another-order-are-mixed-up.md.

In `for gene, n in counts.items(): totals[gene] = r.all_reduce(n, "sum")`, each rank's dict may have an order of its own.
The calls do not show that, but the caller's source says which variable names the result, and its frame has the value.
"""

import ast
import functools
import inspect
import itertools
import re
import sys
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from importlib.util import decode_source
from types import CodeType, FrameType
from typing import NamedTuple

# Before Python 3.13, these share the copy of a frame's variables that `_values` empties.
USERS_OF_LOCALS = {"locals", "vars", "exec"}
UNINDENTED = re.compile(r"[\w@]")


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
            with suppress(Exception):  # Not every key has a hash.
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
    holds_its_locals = not code.co_flags & inspect.CO_OPTIMIZED or not USERS_OF_LOCALS.isdisjoint(code.co_names)
    if holds_its_locals or not line or not (path := _path_to_call(loader, line, column)):
        return (), False
    call = path[-1]
    start = max(i for i, node in enumerate(path) if isinstance(node, ast.stmt | ast.Lambda))
    stored_under, looked_up = _variables(_places(path[start:])), _variables(_indexes([call]))
    picks_from_result = _variables(n.slice for n in path[start:] if isinstance(n, ast.Subscript) and n.value in path)
    keys: dict[str, _Key] = {}
    for loop, each in _loops(path):
        own = _variables([each.target], ast.Store) - picks_from_result
        if picks_value := own & (looked_up | _key_of_items(each)) - stored_under:
            picks_value &= _variables([loop], but=_apart_from_result(loop, call))
        keys |= {name: _Key(name, name in stored_under) for name in own & stored_under | picks_value}
    return tuple(sorted(keys.values())), isinstance(path[start], ast.Return | ast.Lambda)


def _path_to_call(loader: SourceFileLoader, line: int, column: int | None) -> list[ast.AST]:
    """Returns the call that ends at a place, after the nodes that hold it."""
    lines = _lines(loader)
    first = next((i for i in reversed(range(len(lines[:line]))) if UNINDENTED.match(lines[i])), 0)
    end = next((i for i in range(line, len(lines)) if UNINDENTED.match(lines[i])), len(lines))
    # Every step parses anew, so it takes just one function or class. That is cut wrongly if it has a string that is not indented.
    return _calls_in(loader, first, end).get((line, column)) or _calls_in(loader, 0, len(lines)).get((line, column), [])


@functools.cache
def _lines(loader: SourceFileLoader) -> list[str]:
    with suppress(OSError, SyntaxError, ValueError):  # A library may have been replaced. The program is as it was submitted.
        return decode_source(loader.get_data(loader.path)).split("\n")
    return []


@functools.cache
def _calls_in(loader: SourceFileLoader, first: int, end: int) -> dict[tuple[int | None, int | None], list[ast.AST]]:
    """Returns the path to each call in some lines of a file, by the line and the column at which it ends."""
    paths: dict[tuple[int | None, int | None], list[ast.AST]] = {}
    unseen: list[list[ast.AST]] = []
    with suppress(SyntaxError, ValueError, RecursionError):
        unseen.append([ast.parse("\n" * first + "\n".join(_lines(loader)[first:end]))])
    while unseen:
        path = unseen.pop()
        if isinstance(node := path[-1], ast.Call):
            paths[node.end_lineno, node.end_col_offset] = path
        unseen += ([*path, child] for child in ast.iter_child_nodes(node))
    return paths


def _loops(path: list[ast.AST]) -> Iterator[tuple[ast.AST, ast.For | ast.comprehension]]:
    """Yields the loops that repeat a call, each with its `for`. One that goes through the call's result has no key yet."""
    for node, child in itertools.pairwise(path):
        if isinstance(node, ast.For) and child in node.body:
            yield node, node
        for each in itertools.takewhile(lambda each: each.iter not in path, getattr(node, "generators", ())):
            yield node, each


def _apart_from_result(loop: ast.AST, call: ast.AST) -> list[ast.AST]:
    """Returns the parts of a loop in which a key names no result: the call, what makes its arguments, and messages."""
    parts, given = [call], _variables([call])
    for node in sorted(ast.walk(loop), key=lambda node: (getattr(node, "lineno", 0), getattr(node, "col_offset", 0)))[::-1]:
        match node:
            case ast.Assign(targets=[ast.Name(id=name)]) if name in given and call not in ast.walk(node):
                parts.append(node)
                given |= _variables([node])
            case ast.Call(func=ast.Name(id="print"), keywords=options):
                if not any(option.arg == "file" and isinstance(option.value, ast.Name) for option in options):
                    parts.append(node)
            case ast.Assert() | ast.Raise() | ast.Call(func=ast.Attribute(attr="debug" | "info" | "warning" | "error")):
                parts.append(node)
    return parts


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


def _variables(nodes: Iterable[ast.AST], use: type[ast.AST] = ast.Load, but: Iterable[ast.AST] = ()) -> set[str]:
    parts = {part for node in nodes for part in ast.walk(node)}.difference(*map(ast.walk, but))
    return {part.id for part in parts if isinstance(part, ast.Name) and isinstance(part.ctx, use)}
