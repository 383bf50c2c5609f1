"""What a job has read of the table whose rows it replaces: see journal/overwrite-from-the-table-itself.md.

The job may take those rows only from the table itself, and may replace only the version that it read.
Rows in memory may be the table's too, so whatever its inputs, it replaces only rows that the caller's object had.
The table's files are refused as an input, also those that it no longer has.
They name no version, and lack what only the table's log says: deleted rows, partition values, defaults and renamed columns.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple

from lockstep._client import _inputs
from lockstep._client._input_files import Named
from lockstep._errors import Failed, Refused
from lockstep._formats._in_memory import Rows
from lockstep._formats._output_files import Written
from lockstep._formats._target import REMAKES, REWRITES, Mode, Target
from lockstep._store._urls import canonical

# Tables leave such folders to their users. One with "=" is a partition's.
HIDDEN_FOLDER = re.compile(r"/[_.][^/=]*/")
# The attribute in which the caller's object has its Unseen. It keeps them for life, since a compaction too moves it on.
UNSEEN = "_lockstep_unseen"


class Unseen(NamedTuple):
    """Versions between which a call has brought its caller's object up to date, past other writers' commits."""

    before: object
    after: object
    #: The prefix of that call's own files.
    own: str
    #: Whether it has replaced rows in between, so that files may be gone for that.
    has_replaced: bool = False


class Reading:
    """Is told of the inputs while the target is at the version that it had before the job."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._versions: set[object] = set()  # of the inputs that are the table itself
        self._remakes = False
        self._unseen: list[Unseen] = getattr(target.callers, UNSEEN, [])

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
            own = named.among(self._live) or named.among(self._imported)
            if own and not self._live:  # There is no later commit to lose.
                own, self._remakes = set(), True
        if own:
            raise Refused(
                f"the input {min(own)} belongs to {self._target.name}, whose rows the job replaces. Files lack what only the "
                "table says, such as deleted rows and later commits: give the table itself, with a filter for the rows you want. "
                "Keep other inputs outside its directory. To remake it from files that it has imported, empty it first"
            )

    @cached_property
    def _live(self) -> list[str]:
        return sorted(map(canonical, self._target.files()))

    @cached_property
    def _imported(self) -> list[str]:
        return sorted(map(canonical, self._target.imported_files()))

    def check_unchanged(self, files: Sequence[Written], mode: Mode) -> None:
        """Raises if committing the files to the target's present version would undo a commit that the caller has not seen."""
        if mode == "append":
            return
        target, beside = self._target, None if mode == "overwrite" else files
        spans = [*self._unseen, Unseen(target.loaded, target.version(), "")]
        if self._versions - {target.version()} or not target.has_loaded_columns() or any(self._differ(s, beside) for s in spans):
            raise Failed(
                f"{target.name} has changed since it was loaded, and that change would be lost: load it again, as a new object"
            )

    def _differ(self, span: Unseen, beside: Sequence[Written] | None) -> bool:
        if span.before == span.after or beside == []:
            return False
        before, after = (self._target.rows_at(version, beside) for version in (span.before, span.after))
        if before is None or after is None:
            return True
        others = {url: deleted for url, deleted in after.items() if not (span.own and url.startswith(span.own))}
        return any(before.get(url, ...) != others[url] for url in others) if span.has_replaced else others != before

    def show(self, own: str, built_on: object = None, has_replaced: bool = False) -> None:
        """Brings the caller's object up to date. Rows that were read from it before still lack others' commits."""
        target, loaded = self._target, self._target.loaded
        shown = target.show()
        if built_on is None:
            unseen = [Unseen(loaded, shown, own)]
        else:
            is_alone = shown == target.version() and target.follows(built_on)
            unseen = [Unseen(loaded, built_on, own), Unseen(built_on, built_on if is_alone else shown, own, has_replaced)]
        setattr(target.callers, UNSEEN, self._unseen + [span for span in unseen if span.before != span.after])

    @property
    def notes(self) -> dict[str, str]:
        """What the commit records of the job's inputs."""
        return {note: "true" for note, holds in [(REWRITES, self._versions), (REMAKES, self._remakes)] if holds}
