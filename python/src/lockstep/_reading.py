"""What a job has read of the table whose rows it replaces. It may replace only those of the version that it read.

A list of files names no version, and a table's history may be cleared or rolled back, so nothing tells a list's age.
It counts as the present version only if all of its files are live, and the inputs have all those that the commit removes.
It must also leave out the rows that the table has deleted from live files.
If it has only a part of another input's, it may be an older list of the same, unless it has what the last commit added.
A path with a file that has left the table may be the table's source. A commit whose job had the table's rows only through
paths records them, and a job that reads all of those may replace it. Any other commit has changed the table.
"""

from __future__ import annotations

import hashlib
import os
import re
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING

from lockstep import _tables
from lockstep._errors import Failed
from lockstep._misread import Misread
from lockstep._named import WILDCARD, Named, canonical

if TYPE_CHECKING:
    from lockstep._target import Shape, Target
    from lockstep._written import Written

ADVICE = "list its files again, or give the table itself in the list's place, with a filter for the rows that are to go"
JOB = re.compile(r"/(lockstep-[0-9a-f]{32}-\d+)/")
# Tables leave such folders to their users. One with "=" is a partition's.
HIDDEN_FOLDER = re.compile(r"/[_.][^/=]*/")


class Reading:
    """Is told of the inputs while the target is at the version that it had before the job."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._versions: set[object] = set()  # of the inputs that are the table itself
        self._others: list[Named] = []
        self._plain: list[Named] = []  # those of the others that are no table, and so may name dead files
        self._misread: list[Misread] = []
        self._has_table = False
        self._first_version: object = None
        self._sources: set[str] = set()  # for `origin`
        self._canonical = lru_cache(maxsize=None)(canonical)

    def note(self, table: object, list_it: Callable[[], str], shape: Shape) -> tuple[str, dict[str, str]]:
        """Lists an input. Returns what the command is given for it, and why the job must not read some of its columns."""
        self._first_version = self._target.version()
        version, argument = self._target.version_read(table), list_it()
        if version is not None:
            self._versions |= {version, self._target.version_read(table)}  # Another thread may have moved it either way.
            self._has_table = True
            return argument, {}
        self._others.append(named := Named(argument))
        if live := named.among(self._first_files):
            self._versions.add(self._first_version)
        if _tables._is(table, "deltalake", "DeltaTable") or _tables._is(table, "pyiceberg.table", "Table"):
            return argument, {}
        self._plain.append(named)
        self._misread.append(misread := Misread(named, sorted(live), shape, self._target.aliases()))
        return argument, {name: f"the job would read {how}: {self._advice()}" for name, how in misread.columns().items()}

    def check(self, replaced: Callable[[], Iterable[str]]) -> None:
        """Raises if removing these files from the target's present version could undo a commit that the job has not seen."""
        name, live = self._target.name, self._files()
        read = [files for named in self._others if (files := named.among(live))]
        if self._versions.union([self._first_version] if read else []) - {self._target.version()}:
            raise Failed(f"{name} has changed since the job read it, and that change would be lost: load it again")
        stale = f"If the table has changed since its files were listed, that change would be lost: {ADVICE}"
        if dead := {file for named in self._plain for file in self._own_files(named)}.difference(live):
            raise Failed(f"the job read {min(dead)}, which is no live file of {name}. {stale}")
        places = [named for named in self._plain if named.paths and not named.is_list]
        sources = {_digest(named.name): named.among(sorted(self._imported)) for named in places}
        imported: set[str] = set().union(*sources.values())
        gone = imported.difference(live)
        has_other_rows = self._has_table or any(files - imported for files in read)
        self._sources = set() if has_other_rows else {source for source, files in sources.items() if files}
        if not read and not gone:
            return
        if revived := self._revived(set().union(*read)):
            raise Failed(
                f"the job read rows of {min(revived)} that {name} has deleted: give the table itself in place of its files"
            )
        removed = set(map(self._canonical, replaced()))
        unread = set() if self._has_table else removed.difference(*read)
        if gone and not set(map(_job, unread)) <= self._made_from(set(sources)):
            raise Failed(f"the job read {min(gone)}, which has left {name}. {stale}. To start anew, empty the table first")
        if read and (missed := unread or self._missed(read, removed)):
            raise Failed(f"an input has files of {name} but not {min(missed)}, which the commit would remove. {stale}")

    def check_columns(self, files: Sequence[Written]) -> None:
        """Raises if the job's files may lack partition values that only the table's log has."""
        for misread in self._misread:
            for how in misread.blanked(files):
                raise Failed(f"the job read {how}, so nothing was committed: {self._advice()}")

    def _advice(self) -> str:
        return f"give {self._target.name} itself, not its files"

    @property
    def has_its_rows(self) -> bool:
        return bool(self._versions)

    def origin(self, files: Sequence[Written]) -> str | None:
        """Returns what the commit of a job's files must record, once it is checked, so that the same source may replace them."""
        return " ".join([_job(files[0].url), *sorted(self._sources)]) if files and self._sources else None

    def _made_from(self, sources: set[str]) -> set[str]:
        """Returns the jobs whose commits record these sources, or some of them."""
        return {job for job, *recorded in map(str.split, self._target.origins()) if sources.issuperset(recorded)}

    def _missed(self, read: list[set[str]], removed: set[str]) -> set[str]:
        """Returns removed files that one input has, and that another may be too old to have."""
        shares = [files & removed for files in read] + [removed] * self._has_table
        for files in read:
            if missed := set().union(*(share for share in shares if share & files)) - files:
                newest = set(map(self._canonical, self._target.newest_files()))
                if not newest or newest - files:
                    return missed
        return set()

    def _revived(self, read: set[str]) -> set[str]:
        """Returns those of the files that an input has with rows that the table has deleted."""
        urls = [url for url in self._target.files() if self._canonical(url) in read]
        deleted = {self._canonical(url): rows for url, rows in self._target.deleted_rows(urls).items()}
        return {file for named in self._others for file in named.among(sorted(deleted)) if deleted[file] & ~named.left_out(file)}

    def _own_files(self, named: Named) -> set[str]:
        """Returns the files that it names one by one, and that are or may have been the table's."""
        root = self._canonical(self._target.root)
        inside = {path for path in named.paths if path.startswith(root + "/") and _is_data_file(path.removeprefix(root))}
        return inside | named.paths & self._imported if named.is_list and named.paths - inside else inside

    def _files(self) -> list[str]:
        return sorted(map(self._canonical, self._target.files()))

    @cached_property
    def _first_files(self) -> list[str]:
        return self._files()

    @cached_property
    def _imported(self) -> set[str]:
        return set(map(self._canonical, self._target.imported_files()))


def _job(file: str) -> str:
    return "/".join(JOB.findall(file))


def _digest(name: str) -> str:
    return hashlib.sha256(os.fsencode(name)).hexdigest()


def _is_data_file(below_root: str) -> bool:
    name = below_root.rpartition("/")[2]
    return name.endswith(".parquet") and not WILDCARD.search(name) and not HIDDEN_FOLDER.match(below_root)
