"""What a job has read of the table whose rows it replaces. It may replace only those of the version that it read."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING

from lockstep import _urls
from lockstep._errors import Failed

if TYPE_CHECKING:
    from lockstep._target import Target

WILDCARD = re.compile(r"[*?[{]")


class Reading:
    """Is told of the inputs while the target is at the version that it had before the job."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._versions: set[object] = set()  # of the inputs that are the table itself
        self._names: set[str] = set()  # the files, directories and globs of the others
        self._first_version: object = None
        self._canonical = lru_cache(maxsize=None)(canonical)

    def note(self, table: object, argument: str) -> None:
        """Takes an input, and what the command is given for it."""
        self._first_version = self._target.version()
        if (version := self._target.version_read(table)) is not None:
            self._versions.add(version)
        else:
            self._names |= self._all(name for name in _names(argument) if "/_lockstep/" not in name)  # That was in memory.

    def check(self, replaced: Callable[[], Iterable[str]]) -> None:
        """Raises if removing these files from the target's present version could undo a commit that the job has not seen."""
        target, versions = self._target, set(self._versions)
        live = self._all(target.files())
        # A glob is taken to match all that begins as it does.
        starts = {WILDCARD.split(name + "/")[0] for name in self._names - live}
        lengths = set(map(len, starts))
        read = {file for file in live if file in self._names or any(file[:length] in starts for length in lengths)}
        if read:
            versions.add(self._first_version)
        if versions - {target.version()}:
            raise Failed(f"{target.name} has changed since the job read it, and that change would be lost: load it again")
        inside = {name for name in self._names if name.startswith(self._canonical(target.root) + "/")}
        if not self._versions and self._may_be_stale(read, self._all(replaced()) - read if read else set(), inside - live):
            raise Failed(
                f"{target.name} has changed since it got the files that the job read, and that change would be lost: "
                "list its files again, or give the table itself, with a filter for the rows that are to go"
            )

    def _may_be_stale(self, read: set[str], unread: set[str], gone: set[str]) -> bool:
        """A list names no version, so it may be as old as its newest file. Has the table gained or lost one of these since?"""
        history = self._target.earlier_files()
        while (unread or gone) and (files := next(history, None)) is not None:
            earlier = self._all(files)
            if not read <= earlier:
                unread = set()
            if unread - earlier or gone & earlier:
                return True
        return False

    def _all(self, names: Iterable[str]) -> set[str]:
        return set(map(self._canonical, names))


def _names(argument: str) -> list[str]:
    """Returns the files, directories and globs in a value of --left."""
    if not argument.startswith("@"):
        return [argument, *_links_in(argument)]
    if not os.path.isfile(argument[1:]):  # A pipe can be read only once, and could name any file.
        return ["/*", "s3://*"]
    lines = os.fsdecode(Path(argument[1:]).read_bytes()).removeprefix("\ufeff").split("\n")
    names = [name for line in lines if (name := line.partition("\t")[0].strip())]
    return names + [link for name in names for link in _links_in(name)]


def _links_in(name: str) -> Iterator[str]:
    """Yields the symbolic links that a local directory or glob has."""
    for match in {name, *glob.glob(name.removeprefix("file://"), recursive=True)}:
        below = (os.path.join(at, one) for at, directories, files in os.walk(match) for one in directories + files)
        yield from filter(os.path.islink, (match, *below))


def canonical(name: str) -> str:
    """Returns the same for every name of a file."""
    url = _urls.url(name)
    return re.sub("^s3a:", "s3:", url) if "://" in url else os.path.realpath(url)
