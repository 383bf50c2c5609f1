"""What a worker gives to `python -c`. It makes the job's modules importable, and then runs its steps."""

import base64
import fcntl
import importlib.machinery
import importlib.util
import json
import os
import signal
import sys
from typing import Any

WORKER, LIFELINE = 3, 4  # descriptors


def end_with_the_worker() -> None:
    """Has the kernel kill this process group, even if it is stopped, when the worker's end of a pipe closes."""
    fcntl.fcntl(LIFELINE, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(LIFELINE, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(LIFELINE, fcntl.F_SETFL, os.O_ASYNC)


class Loader(importlib.machinery.SourceFileLoader):
    """Loads a module as it was when the job was submitted, whatever its file holds now."""

    @classmethod
    def find_spec(cls, name: str, *_: Any) -> importlib.machinery.ModuleSpec | None:
        if name not in modules:
            return None
        path = modules[name]["Path"]
        return importlib.util.spec_from_file_location(name, path, loader=cls(name, path))

    def get_code(self, name: str) -> Any:
        return self.source_to_code(self.get_data(self.path), self.path)

    def get_data(self, path: str) -> bytes:
        return base64.b64decode(modules[self.name]["Source"]) if path == self.path else super().get_data(path)


if __name__ == "__main__":
    end_with_the_worker()
    job = json.load(sys.stdin)
    modules = job["Modules"]
    sys.path.insert(0, os.path.dirname(modules[job["Main"]]["Path"]))
    sys.meta_path.insert(0, Loader)

    from lockstep._round import serve

    serve(WORKER, job["Main"])
