"""Lambda's Python runtime imports this as a function's handler. It unpacks the packages, and becomes the worker.

They come as a zip inside the function's zip, since pyarrow and DuckDB alone are more than Lambda will unpack.
"""

import hashlib
import os
import sys
import tempfile
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

here, packages = Path(__file__).parent, Path(tempfile.gettempdir(), "lockstep-packages")
unpacked = packages / ".unpacked"  # /tmp outlives a worker that exits


def unpack(entry):
    (packages / entry.filename).parent.mkdir(parents=True, exist_ok=True)
    os.chmod(archive.extract(entry, packages), entry.external_attr >> 16 & 0o777)


if not unpacked.exists():
    with zipfile.ZipFile(here / "packages.zip") as archive, ThreadPoolExecutor(os.cpu_count()) as pool:
        list(pool.map(unpack, sorted(archive.infolist(), key=lambda entry: -entry.file_size)))
    unpacked.write_text(hashlib.sha256(repr([(e.filename, e.CRC) for e in archive.infolist()]).encode()).hexdigest())

settings = {"LOCKSTEP_PYTHON": sys.executable, "PYTHONPATH": str(packages), "LOCKSTEP_PACKAGES": unpacked.read_text()}
os.execve(here / "bootstrap", ["bootstrap"], os.environ | settings)
