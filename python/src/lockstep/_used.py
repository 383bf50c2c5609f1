"""Records what steps load and read, in all of their processes. internal/python/used.go makes that a part of the job.

_start.py runs this file before the package can be imported.
"""

import contextlib
import importlib.machinery
import json
import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

# An entry is one of these letters, some text and a zero byte.
NAME, OWN_NAME, FILE, VARIABLE, READ = "nofvr"
STANDARD = tuple(f"{os.path.dirname(file)}/" for file in (os.__file__, os.path.realpath(os.__file__)))
SYSTEM = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")
NO_INPUTS = ("/proc/", "/sys/", "/dev/null", "/dev/urandom")
# The audit events by which data can come in, other than `open`.
READING = {"os.listdir", "os.scandir", "os.system", "os.exec", "os.posix_spawn", "subprocess.Popen"}
READING |= {"socket.connect", "sqlite3.connect", "ctypes.dlopen"}
# Looking for distutils or pip makes setuptools run, and change the path.
NO_LIBRARIES = {"__main__", "distutils", "pip"}


class Record:
    def __init__(self, descriptor: int, job: dict[str, Any]) -> None:
        """Begins to append to a file, which forks inherit."""
        self._descriptor, self._file, self._job = descriptor, os.fstat(descriptor), job
        self._own_names = {name.partition(".")[0] for name in job["Modules"]} | NO_LIBRARIES
        self._own_files = {module["Path"] for module in job["Modules"].values()} | set(job.get("Pinned", ()))
        self._interpreter = _mapped()
        self._noted: set[str] = set()
        # What the parent has taken from the file so far.
        self._taken: dict[str, set[str]] = {kind: set() for kind in (NAME, OWN_NAME, VARIABLE, READ)}
        self._signatures: dict[str, str] = {}
        sys.meta_path.insert(0, self)
        sys.addaudithook(self._audit)
        self._watch_variables()

    def _note(self, kind: str, text: str) -> None:
        if (entry := f"{kind}{text}\0") not in self._noted and "\0" not in text:
            self._noted.add(entry)
            with contextlib.suppress(OSError):  # A daemon has closed its descriptors, and may have reused the number.
                if os.path.samestat(os.fstat(self._descriptor), self._file):
                    os.write(self._descriptor, entry.encode(errors="surrogatepass"))

    def _note_file(self, name: str) -> None:
        if signature := _signature(name):
            self._note(FILE, f"{signature} {os.path.abspath(name)}")

    def find_spec(self, name: str, parent: Any = None, *_: Any) -> None:
        """Is asked before each import, and finds nothing."""
        if parent is None and name not in self._own_names:
            self._note(NAME, name)
            if self._is_programs(sys._getframe(1), ("/carried/",)):
                self._note(OWN_NAME, name)

    def _audit(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "exec":
            self._note_file(getattr(args[0], "co_filename", ""))
        if event == "open" and str(args[0]).endswith("entry_points.txt"):
            self._note_group(sys._getframe().f_back)
        reads = not self._job["Declared"] and (event in READING or event == "open" and _opens_to_read(*args))
        if reads and self._is_programs(sys._getframe().f_back, ("/carried/", "<frozen importlib", "<frozen zipimport")):
            self._note(READ, f"calls {event}")

    def _note_group(self, frame: FrameType | None) -> None:
        """Notes which plugins importlib.metadata is looking for. It reads the entry points of all distributions."""
        while frame:
            asks = frame.f_code.co_name == "entry_points" and "importlib" in frame.f_code.co_filename
            if asks and (group := frame.f_locals.get("params", {}).get("group")):
                self._note(NAME, f"[{group}]")
            frame = frame.f_back

    def _is_programs(self, frame: FrameType | None, others: tuple[str, ...]) -> bool:
        """Tells whether a call was made for the program, and not for one of some other files."""
        while frame and not frame.f_code.co_filename.startswith(others):
            if frame.f_code.co_filename in self._own_files:
                return True
            frame = frame.f_back
        return frame is None

    def _watch_variables(self) -> None:
        """A variable counts if it is asked for by name. A copy of all, as for a subprocess, would tie the job to one shell."""
        environ: Any = type(os.environ)
        get, iterate, listed = environ.__getitem__, environ.__iter__, dict[Any, Any]()

        def names(variables: Any) -> Iterator[Any]:
            for name in iterate(variables):
                listed[name] = name
                yield name

        def value(variables: Any, name: Any) -> Any:
            if isinstance(name, str | bytes) and listed.pop(name, None) is not name:
                self._note(VARIABLE, os.fsdecode(name))
            return get(variables, name)

        environ.__getitem__, environ.__iter__ = value, names

    def note_mapped(self) -> None:
        """Notes the compiled code in this process, since one C library loads another without telling Python."""
        for name in _mapped() - self._interpreter:
            self._note_file(name)

    def take(self) -> bytes:
        """Returns all that steps have used so far. The parent calls it, once a step's processes have ended."""
        from lockstep._locate import places

        entries = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0).decode(errors="surrogatepass")
        os.ftruncate(self._descriptor, 0)
        rewritten = set()
        for entry in entries.split("\0")[:-1]:
            if entry[0] != FILE:
                self._taken[entry[0]].add(entry[1:])
                continue
            signature, _, file = entry[1:].partition(" ")
            if file in self._own_files or file.startswith(STANDARD) and "-packages/" not in file:
                continue
            if not self._signatures.setdefault(file, signature) == signature == _signature(file):
                rewritten.add(file)
        importlib.machinery.PathFinder.invalidate_caches()
        located = {name: places(name) for name in self._taken[NAME]}
        inside = tuple(f"{spell(p)}/" for found in located.values() for p in found for spell in (str, os.path.realpath))
        # A file that hid a library for a while is in no place by now.
        hiding = tuple(f"{folder}/{name}{end}" for folder in sys.path for name in located if located[name] for end in "./")
        imported = self._taken[OWN_NAME].union(self._job.get("Imports", ()))
        used = {
            "Places": {name: found for name, found in located.items() if self._is_library(name, found)},
            "Loose": {file: file in rewritten for file in self._signatures if not f"{file}/".startswith(inside)},
            "Rewritten": any(f"{file}/".startswith(inside + hiding) for file in rewritten),
            "Variables": sorted(self._taken[VARIABLE]),
            "Reads": min(self._taken[READ] | {f"imports {name}" for name in imported if located.get(name)}, default=""),
        }
        return json.dumps(used).encode()

    def _is_library(self, name: str, places: list[str]) -> bool:
        """A name that leads nowhere counts too: installing it would change what the step does."""
        if not places:
            return name not in sys.stdlib_module_names and not name.startswith("_sysconfigdata")
        return not any(f"{file}/".startswith(f"{place}/") for place in places for file in self._own_files)


def _opens_to_read(name: Any, _: Any, flags: int) -> bool:
    if isinstance(name, int) or os.fsdecode(name).startswith(NO_INPUTS):
        return False
    return flags & os.O_ACCMODE != os.O_WRONLY and not flags & (os.O_EXCL | os.O_TRUNC)


def _signature(file: str) -> str:
    """Unlike the change time, this stays the same when uv or conda gives the file a further name."""
    try:
        stat = os.stat(file)
    except (OSError, ValueError):
        return ""
    return f"{stat.st_ino}-{stat.st_size}-{stat.st_mtime_ns}"


def _mapped() -> set[str]:
    """Returns this process's shared libraries, but for the operating system's."""
    try:
        with open("/proc/self/maps", errors="surrogateescape") as maps:
            files = {line[line.find("/") : -1] for line in maps if ".so" in line}
    except OSError:
        return set()
    return {file for file in files if not file.startswith(SYSTEM) and ".so." in f"{os.path.basename(file)}."}
