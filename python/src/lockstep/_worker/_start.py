"""What a worker gives to `python -c`. It makes the job's modules importable, and then runs its steps."""

import base64
import contextlib
import fcntl
import hashlib
import importlib.machinery
import importlib.util
import json
import os
import signal
import sys
import zipfile
from typing import Any

WORKER, LIFELINE = 3, 4  # descriptors
# What this file is called in a Python that a step starts, and what that finds under the name of each of the job's modules.
SHARED = "_lockstep_start"
STAND_IN = f"import {SHARED}, importlib, sys; del sys.modules[__name__]; importlib.import_module(__name__)"


def end_with_the_worker() -> None:
    """Has the kernel kill this process group, even if it is stopped, when the worker's end of a pipe closes."""
    fcntl.fcntl(LIFELINE, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(LIFELINE, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(LIFELINE, fcntl.F_SETFL, os.O_ASYNC)


class Loader(importlib.machinery.SourceFileLoader):
    """Loads a module as it was when the job was submitted, whatever its file holds now."""

    @classmethod
    def find_spec(cls, name: str, parent: Any = None, *_: Any) -> importlib.machinery.ModuleSpec | None:
        if name not in modules:
            return None
        path = modules[name]["Path"]
        if parent is not None and not any(path.startswith(folder + "/") for folder in parent):
            return None  # It is in a mere folder, and an installed package has that folder's name.
        return importlib.util.spec_from_file_location(name, path, loader=cls(name, path))

    def get_code(self, name: str) -> Any:
        return self.source_to_code(self.get_data(self.path), self.path)

    def get_data(self, path: str) -> bytes:
        return base64.b64decode(modules[self.name]["Source"]) if path == self.path else super().get_data(path)


class Folders:
    """Finds a package with no __init__.py, where the worker's disk does not have it."""

    @staticmethod
    def find_spec(name: str, *_: Any) -> importlib.machinery.ModuleSpec | None:
        if not any(other.startswith(name + ".") for other in modules):
            return None
        spec = importlib.machinery.ModuleSpec(name, None)
        spec.submodule_search_locations = [os.path.join(home, *name.split("."))]
        return spec


def check_pinned(event: str, args: tuple[Any, ...]) -> None:
    """Keeps a step from loading a file of its program that has changed since the job was submitted."""
    name = args[0] if event == "open" else args[1] if event == "import" else None
    if not isinstance(name, str | os.PathLike):
        return
    path = os.path.abspath(os.fsdecode(name))
    if path.endswith(".pyc"):  # It stands for its source.
        folder, compiled = os.path.split(path)
        path = os.path.join(os.path.dirname(folder), compiled.partition(".")[0] + ".py")
    wanted = pinned.pop(path, None)  # Opening it here comes through here.
    if wanted is None or event == "open" and args[2] & os.O_ACCMODE != os.O_RDONLY:
        return
    try:
        stat = os.stat(path)
        if checked.get(path) != (stat.st_ino, stat.st_ctime_ns):
            with open(path, "rb") as file:
                if hashlib.file_digest(file, "sha256").hexdigest() != wanted:
                    raise RuntimeError(f"{path} has changed since the job was submitted")
            checked[path] = stat.st_ino, stat.st_ctime_ns
    finally:
        pinned[path] = wanted


class Nothing:
    @staticmethod
    def find_spec(*_: Any) -> None:
        return None


def nameless_file() -> int:
    with contextlib.suppress(AttributeError, OSError):  # Some of conda's Pythons are built for an old C library.
        return os.memfd_create("program")
    import tempfile

    descriptor, name = tempfile.mkstemp()
    os.unlink(name)
    return descriptor


def begin_record(descriptor: int) -> Any:
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    name, used = "lockstep._worker._used", dict[str, Any]()
    exec(Loader(name, modules[name]["Path"]).get_code(name), used)
    return used["Record"](descriptor, job)


def share(job: dict[str, Any]) -> None:
    """Lets a new Python import the job's modules, through a zip file on sys.path: multiprocessing passes on nothing else."""
    descriptor = nameless_file()
    job = job | {"Zip": f"/proc/{os.getpid()}/fd/{descriptor}"}
    with open(descriptor, "wb", closefd=False) as file, zipfile.ZipFile(file, "w") as shared:
        own_source = base64.b64decode(modules["lockstep._worker._start"]["Source"])
        shared.writestr(f"{SHARED}.py", f"JOB = {job!r}\n".encode() + own_source)
        for name in {name.partition(".")[0] for name in modules}:
            shared.writestr(f"{name}.py", STAND_IN)
    sys.path_importer_cache[job["Zip"]] = Nothing
    sys.path.insert(0, job["Zip"])


def read_job() -> dict[str, Any]:
    def path(spelled: str) -> str:  # See inHex in internal/python.
        return os.fsdecode(bytes.fromhex(spelled.removeprefix("bytes:"))) if spelled.startswith("bytes:") else spelled

    job: dict[str, Any] = json.load(sys.stdin)
    for module in job["Modules"].values():
        module["Path"] = path(module["Path"])
    return job | {"Pinned": {path(file): digest for file, digest in job.get("Pinned", {}).items()}}


if __name__ == "__main__":
    end_with_the_worker()
    job = read_job()
elif __name__ == SHARED:
    job = globals()["JOB"]
    sys.path_importer_cache[job["Zip"]] = Nothing  # The stand-ins have done their part.

if __name__ in ("__main__", SHARED):
    modules = job["Modules"]
    home = os.path.dirname(modules[job["Main"]]["Path"])
    sys.path.insert(0, home)
    sys.meta_path.insert(0, Loader)
    sys.meta_path.append(Folders)
    pinned: dict[str, str] = job.get("Pinned", {})
    checked: dict[str, tuple[int, int]] = {}
    if pinned:
        sys.addaudithook(check_pinned)

if __name__ == SHARED:
    begin_record(os.open(job["Record"], os.O_WRONLY))

if __name__ == "__main__":
    record = begin_record(descriptor := nameless_file())
    with contextlib.suppress(OSError):  # Only a step that starts a new Python needs it.
        share(job | {"Record": f"/proc/{os.getpid()}/fd/{descriptor}"})

    from lockstep._worker._fork_server import serve

    serve(WORKER, LIFELINE, job["Main"], base64.b64decode(modules[job["Main"]]["Source"]), set(modules) - {"lockstep"}, record)
