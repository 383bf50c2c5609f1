"""Has the parent import the libraries that its program begins with, or that a step has used, so that steps start with them.

A step must not be able to tell, or its result would depend on its worker's age. Any library may draw a seed, open a
file or start a thread when it is imported, so only those that we know are loaded: journal/a-python-step-is-a-process.md.
"""

import ast
import contextlib
import gc
import importlib
import os
import re
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

LIBRARIES = re.compile(
    r"numpy(\.random)?|pandas|duckdb|pyarrow(\.(compute|dataset|pandas_compat|parquet))?|(scipy|sklearn)(\.[a-z]\w*)?|lockstep\..*"
)
# Some versions open their default connection when imported, and a fork would have its seed but not its threads.
TRIED_FIRST = {"duckdb"}


class Settings(NamedTuple):
    """What decides which library an import finds, and how that sets itself up."""

    environment: dict[str, str]
    path: list[str]

    @staticmethod
    def now() -> "Settings":
        return Settings({sys.intern(k): sys.intern(v) for k, v in os.environ.items()}, list(sys.path))  # Pickled once each

    def apply(self) -> None:
        for name in os.environ.keys() - self.environment.keys():
            del os.environ[name]
        os.environ.update(self.environment)
        sys.path[:] = self.path


class Preload:
    def __init__(self) -> None:
        self._unfit: set[str] = set()
        self._sought: dict[str, Settings] = {}

    def begin_step(self) -> None:
        sys.meta_path.insert(0, self)
        if random := sys.modules.get("numpy.random"):
            random.seed()  # Or every round would draw the same numbers. Python's own module sees to that itself.

    def find_spec(self, name: str, *_: Any) -> None:
        """Is asked before each of a step's imports, and finds nothing."""
        if LIBRARIES.fullmatch(name) and name not in self._unfit:
            self._sought[name] = Settings.now()

    def used(self) -> dict[str, Settings]:
        return {name: settings for name, settings in self._sought.items() if sys.modules.get(name)}

    def load(self, used: dict[str, Settings]) -> None:
        """Repeats a step's imports in the parent, with the settings that the program had made by then."""
        own = Settings.now()
        for name, settings in used.items():
            settings.apply()
            if name in TRIED_FIRST and _starts_a_thread(name):
                self._unfit.add(name)
            else:
                with contextlib.suppress(ImportError):  # It needs more that the program does first, so each step imports it.
                    importlib.import_module(name)
            own.environment.update(os.environ.items() - settings.environment.items())  # What the library has set for itself
            own.apply()
        gc.freeze()  # A step's collections then neither visit nor copy these objects.


def leading_imports(source: bytes, own_modules: set[str]) -> Iterator[str]:
    """Yields the libraries that a program imports before it does anything that could change how they set themselves up."""
    for statement in ast.parse(source).body:
        match statement:
            case ast.Expr(ast.Constant()):
                names = []
            case ast.Import(aliases):
                names = [alias.name for alias in aliases]
            case ast.ImportFrom(str(module), aliases):
                names = [module, *(f"{module}.{alias.name}" for alias in aliases)]
            case _:
                return
        for name in names:
            top = name.partition(".")[0]
            if {top, name} & own_modules or not (LIBRARIES.fullmatch(top) or top in {"lockstep", *sys.stdlib_module_names}):
                return
            if top not in TRIED_FIRST:  # The trial would cost a job of one round a second import.
                yield from filter(LIBRARIES.fullmatch, (top, name))


def _starts_a_thread(name: str) -> bool:
    if (pid := os.fork()) == 0:
        try:
            importlib.import_module(name)
            os._exit(len(os.listdir("/proc/self/task")) > 1)
        finally:
            os._exit(1)
    return os.waitpid(pid, 0)[1] != 0
