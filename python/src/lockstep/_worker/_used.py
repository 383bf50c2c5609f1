"""Records the code that steps load, in all of their processes. internal/python/used.go fails a job in which it changes.

_start.py runs this file before the package can be imported.
"""

import contextlib
import importlib.machinery
import json
import os
import re
import sys
from types import CodeType, FrameType
from typing import Any

# An entry is one of these letters, some text and a zero byte.
NAME, FILE, TEMPORARY = "nft"
STANDARD = tuple(f"{os.path.dirname(file)}/" for file in (os.__file__, os.path.realpath(os.__file__)))
SYSTEM = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")
# The system's libraries that count as a part of the machine: language runtimes, compression, logins, the network and drivers.
PLATFORM = re.compile(
    r"/gconv/|/ossl-modules/|/engines-|/sasl2/|/pkcs11/|/ld-|/lib(nss|nvidia|krb5|gssapi|brotli|ldap|lber|ng|curl)[^/]*$|/lib("
    r"c|m|mvec|dl|rt|pthread|util|nsl|anl|resolv|crypt|gcc_s|stdc\+\+|gomp|atomic|ffi|uuid|expat|readline|tinfo|ncursesw?|"
    r"z|bz2|lzma|zstd|lz4|deflate|ssl|crypto|gnutls|nettle|hogweed|gcrypt|gpg|tasn1|p11|k5crypto|com_err|keyutils|sasl2|"
    r"ssh2?|idn2|psl|rtmp|unistring|tirpc|selinux|systemd|cap|cuda)[-.][^/]*$"
)
# Looking for distutils or pip makes setuptools run, and change the path.
NO_LIBRARIES = {"__main__", "distutils", "pip"}


class Record:
    def __init__(self, descriptor: int, job: dict[str, Any]) -> None:
        """Begins to append to a file, which forks inherit."""
        self._descriptor, self._file = descriptor, os.fstat(descriptor)
        self._own_names = {name.partition(".")[0] for name in job["Modules"]} | NO_LIBRARIES
        self._own_files = {module["Path"] for module in job["Modules"].values()} | set(job.get("Pinned", ()))
        self._interpreter = _mapped()
        self._noted: set[str] = set()
        # What the parent has taken from the file so far.
        self._names: set[str] = set()
        self._signatures: dict[str, str] = {}
        self._temporary: set[str] = set()
        sys.meta_path.insert(0, self)
        sys.addaudithook(self._audit)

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

    def _audit(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "exec" and isinstance(code := args[0], CodeType):
            self._note_file(code.co_filename)
        elif event == "open" and not isinstance(args[0], int):
            self._note_opened(os.fsdecode(args[0]), args[2], sys._getframe().f_back)
        elif event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
            for spell in os.path.abspath, os.path.realpath:
                self._note(TEMPORARY, spell(os.fsdecode(args[0])))
        elif event == "ctypes.dlopen" and "/" in (name := os.fsdecode(args[0] or "")) and not _is_platforms(name):
            self._note_file(name)  # It may be a link, of which the memory map has only the target.

    def _note_opened(self, name: str, flags: int, frame: FrameType | None) -> None:
        if flags & os.O_ACCMODE != os.O_RDONLY:
            return
        if name.endswith("entry_points.txt"):
            self._note_group(frame)
        elif frame and (frame.f_code.co_filename, frame.f_code.co_name) == ("<frozen zipimport>", "_get_data"):
            self._note_file(name)

    def _note_group(self, frame: FrameType | None) -> None:
        """Notes which plugins importlib.metadata is looking for. It reads the entry points of all distributions."""
        while frame:
            if frame.f_code.co_qualname == "entry_points" and "importlib" in frame.f_code.co_filename:
                self._note(NAME, f"[{frame.f_locals.get('params', {}).get('group', '')}]")
            frame = frame.f_back

    def note_mapped(self) -> None:
        """Notes the compiled code in this process, since one C library loads another without telling Python."""
        for name in _mapped() - self._interpreter:
            self._note_file(name)

    def take(self) -> bytes:
        """Returns all that steps have loaded so far. The parent calls it, once a step's processes have ended."""
        from lockstep._worker._find_modules import exact, places

        entries = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0).decode(errors="surrogatepass")
        os.ftruncate(self._descriptor, 0)
        rewritten = set()
        for entry in entries.split("\0")[:-1]:
            if entry[0] == NAME:
                self._names.add(entry[1:])
            elif entry[0] == TEMPORARY:
                self._temporary.add(entry[1:])
            else:
                signature, file = entry[1:].split(" ", 1)
                if file in self._own_files or _is_standard(file) or self._is_generated(file):
                    continue
                if not self._signatures.setdefault(file, signature) == signature == _signature(file):
                    rewritten.add(file)
        self._temporary = set(filter(os.path.lexists, self._temporary))
        importlib.machinery.PathFinder.invalidate_caches()
        located = {name: places(name) for name in self._names}
        inside = tuple(f"{spell(p)}/" for found in located.values() for p in found for spell in (str, os.path.realpath))
        used = {
            "Places": {name: found for name, found in located.items() if self._is_library(name, found)},
            "Loose": [file for file in self._signatures if not f"{file}/".startswith(inside)],
            "Rewritten": sorted(rewritten),
            "Python": sys.version,
        }
        return json.dumps(exact(used)).encode()

    def _is_generated(self, file: str) -> bool:
        """Tells whether a step has made the file, or a directory above it, with tempfile. Nobody else knows its name."""
        while file != os.path.dirname(file) and file not in self._temporary:
            file = os.path.dirname(file)
        return file in self._temporary

    def _is_library(self, name: str, places: list[str]) -> bool:
        """A name that leads nowhere counts too: installing it would change what the step does."""
        if not places:
            return name not in sys.stdlib_module_names and not name.startswith("_sysconfigdata")
        return not any(f"{file}/".startswith(f"{place}/") for place in places for file in self._own_files)


def _is_standard(file: str) -> bool:
    return file.startswith(STANDARD) and "-packages/" not in file


def _is_platforms(library: str) -> bool:
    return library.startswith(SYSTEM) and bool(PLATFORM.search(library))


def _signature(file: str) -> str:
    """Unlike the change time, this stays the same when uv or conda gives the file a further name."""
    try:
        stat = os.stat(file)
    except (OSError, ValueError):
        return ""
    return f"{stat.st_ino}-{stat.st_size}-{stat.st_mtime_ns}"


def _mapped() -> set[str]:
    """Returns this process's shared libraries, but for those of the PLATFORM."""
    try:
        with open("/proc/self/maps", errors="surrogateescape") as maps:
            files = {line[line.find("/") : -1] for line in maps if ".so" in line}
    except OSError:
        return set()
    return {file for file in files if not _is_platforms(file) and ".so." in f"{os.path.basename(file)}."}
