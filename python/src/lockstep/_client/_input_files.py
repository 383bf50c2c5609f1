"""The files that a value of --left names."""

import glob
import os
import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

from lockstep._store._urls import canonical

WILDCARD = re.compile(r"[*?[{]")
# An escaped character, a class, a ** that is a whole step, or any other character.
GLOB_PART = re.compile(r"\\.|\[(?:\\.|[^]\\])+]|(?<![^/{,])\*\*(?:/|$)|.", re.DOTALL)
TEXT_OPTIONS = re.compile(r"#(format|types|names|dates|null|delim|quote|header|skip|empty|comment|escape|lastline)=[^/]*$")
MEANINGS = {"**/": "(?:.*/)?", "**": ".*", "*": "[^/]*", "?": "[^/]", "{": "(?:"}
MEANINGS_IN_BRACES = MEANINGS | {",": "|", "}": ")"}


class Named:
    def __init__(self, names: Iterable[str]) -> None:
        given = [TEXT_OPTIONS.sub("", name) for name in names if "/_lockstep/" not in name]  # That was in memory.
        self._globs = [_split(name, found.start()) for name in given if (found := WILDCARD.search(name))]
        #: Each name as that of a file or a directory, and where the links lead that it takes in.
        self.paths = {canonical(path) for name in given for path in (name, *_links_in(name))}

    @classmethod
    def by(cls, argument: str) -> Self:
        return cls(_listed(TEXT_OPTIONS.sub("", argument[1:])) if argument.startswith("@") else [argument])

    def among(self, files: Sequence[str]) -> set[str]:
        """Returns those that it names of some canonical files, which are sorted."""
        named = self.paths.intersection(files).union(*(_below(path, files) for path in self.paths))
        for root, pattern in self._globs:
            if (below := _below(root, files)) and (expression := _compile(pattern)):
                named.update(file for file in below if expression.fullmatch(file, len(root) + 1))
        return named


def _listed(list_file: str) -> list[str]:
    """Returns the first field of each line."""
    if not os.path.isfile(list_file):  # The command refuses it.
        return []
    lines = os.fsdecode(Path(list_file).read_bytes()).removeprefix("\ufeff").split("\n")
    names = (line.split("\t")[0].strip() for line in lines)
    return [name for name in names if name not in ("", "#schema", "#columns")]


def _links_in(name: str) -> Iterator[str]:
    """Yields what a local directory or glob reaches through symbolic links."""
    for match in glob.glob(name.removeprefix("file://"), recursive=True) + [name] * os.path.exists(name):
        if os.path.realpath(match) != os.path.abspath(match):
            yield match
        below = (os.path.join(at, one) for at, directories, files in os.walk(match) for one in directories + files)
        yield from filter(os.path.islink, below)


def _below(directory: str, files: Sequence[str]) -> Sequence[str]:
    return files[bisect_left(files, directory + "/") : bisect_left(files, directory + chr(ord("/") + 1))]


def _split(name: str, first_wildcard: int) -> tuple[str, str]:
    """Returns the directory in which a glob begins, and the rest."""
    start = name.rfind("/", 0, first_wildcard) + 1
    return canonical(name[:start] or ".").rstrip("/"), name[start:].rstrip("/")


def _compile(pattern: str) -> re.Pattern[str] | None:
    """Matches as store.MatchesGlob does. Python's own globs have no braces. Returns None for what is no valid glob."""
    expression, depth = "", 0
    for part in GLOB_PART.findall(pattern):
        if part.startswith("[") and part != "[":
            members = re.findall(r"\\.|.", part[1 + (negated := part[1] in "!^") : -1])
            expression += f"(?!/)[{'^' * negated}{''.join(one if one == '-' else re.escape(one[-1]) for one in members)}]"
        else:
            expression += (MEANINGS_IN_BRACES if depth else MEANINGS).get(part, re.escape(part[-1]))
            depth = max(depth + (part == "{") - (part == "}"), 0)
    try:
        return re.compile(expression + "(?:/.*)?")
    except re.error:
        return None
