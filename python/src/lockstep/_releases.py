"""The package does not install the libraries of tables, so it must check that they are new enough."""

import importlib
import re

from lockstep._errors import Refused


def require(library: str, least: str, purpose: str) -> None:
    found = importlib.import_module(library).__version__
    if _numbers(found) < _numbers(least):
        raise Refused(f"{purpose} needs {library} {least} or later, and this Python has {found}: upgrade it")


def _numbers(version: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", version)]
