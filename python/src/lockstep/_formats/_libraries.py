"""The package does not install the libraries of tables, so it must tell their objects without them, and check their releases."""

import importlib
import re
import sys

from lockstep._errors import Refused


def is_a(table: object, module: str, name: str) -> bool:
    """Imports nothing. The class is also missing while another thread is importing its module."""
    return isinstance(table, getattr(sys.modules.get(module), name, ()))


def require(library: str, least: str, purpose: str) -> None:
    found = importlib.import_module(library).__version__
    if _numbers(found) < _numbers(least):
        raise Refused(f"{purpose} needs {library} {least} or later, and this Python has {found}: upgrade it")


def _numbers(version: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", version)]
