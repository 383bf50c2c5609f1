"""The package's imports point down."""

import ast
import graphlib
import subprocess
import sys
from pathlib import Path

import lockstep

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
