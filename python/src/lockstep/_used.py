"""Records what steps load and read, in all of their processes. internal/python/used.go makes that a part of the job.

_start.py runs this file before the package can be imported.
"""

import contextlib
import importlib.machinery
import json
import os
import posix
import re
import sys
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any

# An entry is one of these letters, some text and a zero byte.
NAME, OWN_NAME, FILE, VARIABLE, READ, READER, GENERATES, COPIER = "nofvrcge"
# These two are anyVariable and sources in Go.
ANY_VARIABLE = "="
SOURCES = (".py", ".zip", ".whl", ".egg")
STANDARD = tuple(f"{os.path.dirname(file)}/" for file in (os.__file__, os.path.realpath(os.__file__)))
SYSTEM = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")
# The system's libraries that count as a part of the machine: language runtimes, compression, logins, the network and drivers.
PLATFORM = re.compile(
    r"/gconv/|/ossl-modules/|/engines-|/sasl2/|/pkcs11/|/ld-|/lib(nss|nvidia|krb5|gssapi|brotli|ldap|lber|ng|curl)[^/]*$|/lib("
    r"c|m|mvec|dl|rt|pthread|util|nsl|anl|resolv|crypt|gcc_s|stdc\+\+|gomp|atomic|ffi|uuid|expat|readline|tinfo|ncursesw?|"
    r"z|bz2|lzma|zstd|lz4|deflate|ssl|crypto|gnutls|nettle|hogweed|gcrypt|gpg|tasn1|p11|k5crypto|com_err|keyutils|sasl2|"
    r"ssh2?|idn2|psl|rtmp|unistring|tirpc|selinux|systemd|cap|cuda)[-.][^/]*$"
)
# A string that may name a variable, or with a last underscore several.
VARIABLE_IN_TEXT = re.compile(rb"""['"]([A-Z][A-Z0-9_]+)['"]""")
INHERITED = {os.fsdecode(name): os.fsdecode(value) for name, value in posix.environ.items()}
NO_INPUTS = ("/proc/", "/sys/", "/dev/null", "/dev/urandom")
COMMANDS = {"os.system", "os.exec", "os.posix_spawn", "subprocess.Popen"}
# The audit events by which data can come in, other than `open`.
READING = COMMANDS | {"os.listdir", "os.scandir", "socket.connect", "sqlite3.connect", "ctypes.dlopen"}
# A library may read without an audit event. These do so only for a program that has one of the names below, or computes names.
TABLE_LIBRARIES = {"numpy", "pandas", "pyarrow", "dateutil", "pytz"}
READERS = re.compile(
    r"(read|open)_\w+|\w+File|\w*(FileSystem|Reader|[dD]ataset|memory_map)\w*|input_stream|HDFStore|"
    r"_?(parquet|feather|orc|ipc|fs|flight|substrait|cuda|sql)|"
    r"getattr|attrgetter|methodcaller|getmembers|eval|exec|vars|globals|__dict__|__getattribute__"
)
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
        self._taken: dict[str, set[str]] = {kind: set() for kind in (NAME, OWN_NAME, VARIABLE, READ, READER, GENERATES)}
        self._signatures: dict[str, str] = {}
        self._changed: dict[str, int] = {}
        self._copiers: set[str] = set()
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
        with contextlib.suppress(OSError, ValueError):
            self._note(FILE, f"{os.stat(name).st_ctime_ns} {_signature(name)} {os.path.abspath(name)}")

    def find_spec(self, name: str, parent: Any = None, *_: Any) -> None:
        """Is asked before each import, and finds nothing."""
        if parent is None and name not in self._own_names:
            self._note(NAME, name)
            folders = (
                f"{folder}/" for library in TABLE_LIBRARIES for folder in getattr(sys.modules.get(library), "__path__", ())
            )
            if self._is_programs(sys._getframe(1), ("/carried/", *folders)):
                self._note(OWN_NAME, name)

    def _audit(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "exec" and isinstance(code := args[0], CodeType):
            self._note_file(code.co_filename)
            is_programs = code.co_filename in self._own_files and not code.co_filename.startswith("/carried/")
            if is_programs and not self._job["Declared"] and _names_a_reader(code):
                self._note(READER, code.co_filename)
        elif event == "open" and not isinstance(args[0], int):
            self._note_opened(os.fsdecode(args[0]), args[2], sys._getframe().f_back)
        elif event in ("os.rename", "os.link", "os.symlink"):
            self._note_written(os.fsdecode(args[1]))
        elif event == "ctypes.dlopen" and "/" in (name := os.fsdecode(args[0] or "")) and not _is_platforms(name):
            self._note_file(name)  # It may be a link, of which the memory map has only the target.
        elif event in COMMANDS:
            self._note(GENERATES, "")
        if event in COMMANDS or event == "ctypes.dlsym":
            self._note_any_variable()
        reads = not self._job["Declared"] and (event in READING or event == "open" and _opens_to_read(*args))
        if reads and self._is_programs(sys._getframe().f_back, ("/carried/", "<frozen importlib", "<frozen zipimport")):
            self._note(READ, f"calls {event}")

    def _note_opened(self, name: str, flags: int, frame: FrameType | None) -> None:
        if flags & os.O_ACCMODE != os.O_RDONLY:
            self._note_written(name)
        elif name.endswith("entry_points.txt"):
            self._note_group(frame)
        elif frame and (frame.f_code.co_filename, frame.f_code.co_name) == ("<frozen zipimport>", "_get_data"):
            self._note_file(name)

    def _note_written(self, name: str) -> None:
        if name.endswith(SOURCES):
            self._note(GENERATES, "")

    def _note_any_variable(self) -> None:
        if self._is_programs(sys._getframe(1).f_back, ("/carried/",)):
            self._note(VARIABLE, ANY_VARIABLE)

    def _note_copier(self, frame: FrameType | None) -> None:
        """Notes the library's file that goes through the whole environment. Look-ups in its copy cannot be seen."""
        while frame and (frame.f_code.co_filename.startswith("<frozen") or _is_standard(frame.f_code.co_filename)):
            frame = frame.f_back
        if frame and frame.f_code.co_filename not in self._own_files:
            self._note(COPIER, frame.f_code.co_filename)

    def _note_group(self, frame: FrameType | None) -> None:
        """Notes which plugins importlib.metadata is looking for. It reads the entry points of all distributions."""
        while frame:
            if frame.f_code.co_qualname == "entry_points" and "importlib" in frame.f_code.co_filename:
                self._note(NAME, f"[{frame.f_locals.get('params', {}).get('group', '')}]")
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
            self._note_any_variable()
            self._note_copier(sys._getframe().f_back)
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
        from lockstep._locate import exact, places

        entries = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0).decode(errors="surrogatepass")
        os.ftruncate(self._descriptor, 0)
        rewritten, copiers = set(), set()
        for entry in entries.split("\0")[:-1]:
            if entry[0] == COPIER:
                copiers.add(entry[1:])
                continue
            if entry[0] != FILE:
                self._taken[entry[0]].add(entry[1:])
                continue
            changed, signature, file = entry[1:].split(" ", 2)
            if file in self._own_files or _is_standard(file):
                continue
            self._changed.setdefault(file, int(changed))
            if not self._signatures.setdefault(file, signature) == signature == _signature(file):
                rewritten.add(file)
        self._taken[VARIABLE].update(*map(_variables_named_in, copiers - self._copiers))
        self._copiers |= copiers
        importlib.machinery.PathFinder.invalidate_caches()
        located = {name: places(name) for name in self._taken[NAME]}
        inside = tuple(f"{spell(p)}/" for found in located.values() for p in found for spell in (str, os.path.realpath))
        # A file that hid a library for a while is in no place by now.
        hiding = tuple(f"{folder}/{name}{end}" for folder in sys.path for name in located if located[name] for end in "./")
        imported = self._taken[OWN_NAME].union(self._job.get("Imports", ()))
        loose = [file for file in self._signatures if not f"{file}/".startswith(inside)]
        has_other_code = any(located.get(name) for name in imported - TABLE_LIBRARIES) or self._job.get("Pinned")
        if has_other_code or any("-packages/" not in file for file in loose):  # It may ask C for the local time.
            self._taken[VARIABLE].add("TZ")
        if not self._taken[READER]:
            imported -= TABLE_LIBRARIES
        used = {
            "Places": {name: found for name, found in located.items() if self._is_library(name, found)},
            "Loose": {file: file in rewritten for file in loose},
            "Changed": {file: self._changed[file] for file in loose},
            "Python": sys.version,
            "Rewritten": any(f"{file}/".startswith(inside + hiding) for file in rewritten),
            "Variables": sorted(self._taken[VARIABLE]),
            "Environ": INHERITED,
            "Generates": bool(self._taken[GENERATES]),
            "Reads": min(self._taken[READ] | {f"imports {name}" for name in imported if located.get(name)}, default=""),
        }
        return json.dumps(exact(used)).encode()

    def _is_library(self, name: str, places: list[str]) -> bool:
        """A name that leads nowhere counts too: installing it would change what the step does."""
        if not places:
            return name not in sys.stdlib_module_names and not name.startswith("_sysconfigdata")
        return not any(f"{file}/".startswith(f"{place}/") for place in places for file in self._own_files)


def _is_standard(file: str) -> bool:
    return file.startswith(STANDARD) and "-packages/" not in file


def _is_platforms(library: str) -> bool:
    return library.startswith(SYSTEM) and bool(PLATFORM.search(library))


def _variables_named_in(file: str) -> set[str]:
    try:
        with open(file, "rb") as source:
            names = {name.decode() for name in VARIABLE_IN_TEXT.findall(source.read())}
    except OSError:
        return set()
    prefixes = tuple(name for name in names if name.endswith("_"))
    return names | {name for name in INHERITED if name.startswith(prefixes)}


def _names_a_reader(code: CodeType) -> bool:
    inner = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return any(READERS.fullmatch(part) for name in code.co_names for part in name.split(".")) or any(map(_names_a_reader, inner))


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
    """Returns this process's shared libraries, but for those of the PLATFORM."""
    try:
        with open("/proc/self/maps", errors="surrogateescape") as maps:
            files = {line[line.find("/") : -1] for line in maps if ".so" in line}
    except OSError:
        return set()
    return {file for file in files if not _is_platforms(file) and ".so." in f"{os.path.basename(file)}."}
