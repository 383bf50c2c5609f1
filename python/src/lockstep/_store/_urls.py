"""The names of files, as the command takes them."""

import os
import re
from typing import TypeAlias

from lockstep._errors import Refused

Location: TypeAlias = str | os.PathLike[str]


def url(location: Location) -> str:
    """Returns an absolute path or a URL, without a slash at the end."""
    text = os.fspath(location).removeprefix("file://")
    if not text:
        raise Refused("a file or a location has an empty name: for the current directory, write a dot")
    return re.sub(r"^(s3a?://[^/]+)/+", r"\1/", text).rstrip("/") if "://" in text else absolute(text)


def canonical(name: str) -> str:
    """Returns the same for every name of a file."""
    return re.sub("^s3a:", "s3:", whole) if "://" in (whole := url(name)) else os.path.realpath(whole)


def glob(location: Location) -> str:
    """Is `url`, but leaves a relative path to the command if the working directory's name could be taken for a glob."""
    text, whole = os.fspath(location).removeprefix("file://"), url(location)
    is_relative = "://" not in text and not os.path.isabs(text)
    return f"./{text}" if is_relative and set("*?[{") & set(os.path.realpath(".")) else whole


def absolute(path: Location) -> str:
    """Is os.path.abspath, but after a symbolic link ".." is the directory above its target, as for the operating system."""
    at = "/"
    for step in (os.fspath(path) if os.path.isabs(path) else os.path.join(os.getcwd(), path)).split("/"):
        if step == ".." and os.path.islink(at):
            at = os.path.realpath(at)
        at = os.path.normpath(os.path.join(at, step))
    return at


def line(file: str) -> str:
    """Returns a file's URL, if a list can hold it."""
    if "\t" in file or "\r" in file or "\n" in file:
        raise Refused(f"{file!r} has a tab or a line break in its name, which a list of files cannot hold")
    return file
