"""Says where this Python would find modules, and runs none. internal/python/library asks, a line of JSON at a time."""

import contextlib
import glob
import importlib.util
import json
import os
import pathlib
import re
import sys

ANSWERS = 3  # a descriptor of its own, since whatever Python runs at its start may print
STANDARD = os.path.dirname(os.__file__)
# Commands are no plugins, and nodes may differ in their tools.
ANY_PLUGINS = rb"(?m)^\s*\[(?!(console|gui)_scripts\])"


def _registrations(section: str) -> list[str]:
    """Returns the files in which distributions add plugins to a group, or with "[]" to any."""
    files = [file for folder in sys.path for file in glob.glob(f"{glob.escape(folder)}/*-info/entry_points.txt")]
    heading = ANY_PLUGINS if section == "[]" else re.escape(section.encode())
    return [file for file in files if os.access(file, os.R_OK) and re.search(heading, pathlib.Path(file).read_bytes())]


def places(name: str) -> list[str]:
    """A name in brackets is a group of entry points."""
    if name.startswith("["):
        return _registrations(name)
    try:
        spec = importlib.util.find_spec(name)
    except Exception:  # Importing it would fail too.
        return []
    if spec is None:
        return []
    if archive := getattr(spec.loader, "archive", None):
        return [os.path.abspath(archive)]
    found = list(spec.submodule_search_locations or [])
    if spec.has_location and spec.origin and os.path.dirname(spec.origin) not in found:
        found.append(spec.origin)
    return [os.path.abspath(p) for p in found if os.path.dirname(p) not in (STANDARD, f"{STANDARD}/lib-dynload")]


def exact(value: object) -> object:
    """Spells a value's strings as internal/exactjson does, since a path need not be UTF-8."""
    if isinstance(value, dict):
        return {exact(key) if key.startswith("/") else key: exact(member) for key, member in value.items()}
    if isinstance(value, list):
        return list(map(exact, value))
    if isinstance(value, str) and (not value.isascii() or value.startswith("bytes:")):
        with contextlib.suppress(UnicodeEncodeError):  # It is only a name.
            return 'bytes:"' + "".join(f"\\x{byte:02x}" for byte in os.fsencode(value)) + '"'
    return value


if __name__ == "__main__":
    sys.path[:0] = filter(None, sys.argv[1:])
    with open(ANSWERS, "w") as answers:
        print(json.dumps(exact({"Version": sys.version})), file=answers, flush=True)
        for line in sys.stdin:
            print(json.dumps(exact({name: places(name) for name in json.loads(line)})), file=answers, flush=True)
