"""The package's imports point down, and its modules' old names still serve what was saved under them."""

import ast
import base64
import graphlib
import pickle
import subprocess
import sys
from pathlib import Path

import lockstep
from lockstep._worker import _output, _values

# What each part may import besides itself.
BELOW = {
    "__init__": {"_api", "_client", "_formats", "_worker", "_errors"},
    "_api": {"_client", "_formats", "_store", "_command", "_errors"},
    "_client": {"_formats", "_store", "_arrow", "_errors"},
    "_formats": {"_store", "_arrow", "_errors"},
    "_store": {"_errors"},
    "_worker": {"_arrow"},
    "_arrow": set(),
    "_command": set(),
    "_errors": set(),
}


def imports():
    """Returns the modules that each imports, also inside its functions and for its types."""
    root = Path(lockstep.__file__).parent
    files = {".".join(file.relative_to(root).with_suffix("").parts): file for file in root.rglob("*.py")}
    found = {}
    for module, file in files.items():
        names = set()
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{module} has a relative import"
                names |= {node.module, *(f"{node.module}.{alias.name}" for alias in node.names)}
            elif isinstance(node, ast.Import):
                names |= {alias.name for alias in node.names}
        found[module] = {name.removeprefix("lockstep.") for name in names if name.startswith("lockstep.")} & files.keys()
    assert "_formats._delta" in found["_client._inputs"]
    return found


def test_no_module_imports_one_that_imports_it():
    graphlib.TopologicalSorter(imports()).prepare()


def test_each_part_imports_only_those_below_it():
    for module, imported in imports().items():
        part = module.partition(".")[0]
        assert {name.partition(".")[0] for name in imported} <= BELOW[part] | {part}, module


def test_importing_the_package_loads_no_library():
    script = "import sys, lockstep; assert not {'pyarrow', 'numpy', 'deltalake', 'pyiceberg'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", script], check=True, timeout=300)


# What release 0.1.0 kept for r.save({"counts": numpy.arange(3)}) and for r.write({"k": [1]}).
STATE = """
AAABAAIAKCc8aTInLCAoMywpKQAAAA1BAAAAAAAAAACABZUwAAAAAAAAAH2UjAZjb3VudHOUjBBsb2Nrc3RlcC5fdmFsdWVzlIwGZGVjb2RllJOUl4WUUpRz
LjI0AAAAAlA=
"""
FILE = """
gASV4AAAAAAAAACMEGxvY2tzdGVwLl9vdXRwdXSUjAhDb250ZW50c5STlChDgP////94AAAAEAAAAAAACgAMAAYABQAIAAoAAAAAAQQADAAAAAgACAAAAAQA
CAAAAAQAAAABAAAAFAAAABAAFAAIAAYABwAMAAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAABAAAAawAAAAgADAAIAAcACAAAAAAAAAFAAAAAlIhdlIwB
a5SFlGF9lF2UaACMCl9Gb3JQYW5kYXOUk5QoiV2UXZQoKWgFhZRlXZRoDWFdlHSUgZR0lIGULg==
"""


def test_what_release_0_1_0_saved_is_loaded():
    assert _values.decode(bytearray(base64.b64decode(STATE)))["counts"].tolist() == [0, 1, 2]
    contents = pickle.loads(base64.b64decode(FILE))
    assert isinstance(contents, _output.Contents) and contents.schema().names == ["k"]
