"""What a job has read of the table whose rows it replaces: see journal/overwrite-from-the-table-itself.md.

The job may take those rows only from the table itself, and may replace only the version that it read.
Rows in memory may be the table's too, so whatever its inputs, it replaces only rows that the caller's object had.
The table's files are refused as an input. They name no version, and lack what only the table's log says:
deleted rows, partition values, defaults and renamed columns.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Sequence

from lockstep._client import _inputs
from lockstep._client._input_files import Named
from lockstep._errors import Failed, Refused
from lockstep._formats._in_memory import Rows
from lockstep._formats._output_files import Written
from lockstep._formats._target import Mode, Target
from lockstep._store._urls import canonical

# Tables leave such folders to their users. One with "=" is a partition's.
HIDDEN_FOLDER = re.compile(r"/[_.][^/=]*/")


class Reading:
    """Is told of the inputs while the target is at the version that it had before the job."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._versions: set[object] = set()  # of the inputs that are the table itself

    def note(self, table: object, list_it: Callable[[], str]) -> str:
        """Lists an input, and returns what the command is given for it. Raises Refused if it names the target's files."""
        version, argument = self._target.version_read(table), list_it()
        if version is not None:
            self._versions |= {version, self._target.version_read(table)}  # Another thread may have moved it either way.
        elif isinstance(table, Rows):
            self._refuse_own_files(Named(table.urls))
        elif not _inputs.has_a_log(table, argument):
            self._refuse_own_files(Named.by(argument))
        return argument

    def _refuse_own_files(self, named: Named) -> None:
        root = canonical(self._target.root)
        below = (path.removeprefix(root) for path in named.paths if f"{path}/".startswith(f"{root}/"))
        own = {root + path for path in below if not HIDDEN_FOLDER.match(f"{path}/")}
        if not own and named.paths:
            own = named.among(sorted(map(canonical, self._target.files())))
        if own:
            raise Refused(
                f"the input {min(own)} belongs to {self._target.name}, whose rows the job replaces. Files lack what only the "
                "table says, such as deleted rows and later commits: give the table itself, with a filter for the rows you want. "
                "Keep other inputs outside its directory. To remake it from files that it has imported, empty it first"
            )

    def check_unchanged(self, files: Sequence[Written], mode: Mode) -> None:
        """Raises if committing the files to the target's present version would undo a commit that the caller has not seen."""
        if mode != "append" and (self._versions - {self._target.version()} or self._target.has_changed(files, mode)):
            raise Failed(f"{self._target.name} has changed since it was loaded, and that change would be lost: load it again")

    @property
    def has_its_rows(self) -> bool:
        return bool(self._versions)
