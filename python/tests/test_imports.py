import subprocess
import sys

# A module is in sys.modules from the start of its import, which another thread may be making.
CALLER = """
import sys, types, pyarrow, lockstep
from lockstep._arrow import _frames
rows = pyarrow.table({"k": [1]})
for name in "pyarrow.dataset", "deltalake", "pyiceberg.table", "polars", "duckdb":
    sys.modules[name] = types.ModuleType(name)
assert lockstep.join(["keys.parquet"], _frames.as_table(rows), on="k", out="out", workers=1, no_namespaces=True).rows == 1
"""


def test_a_call_passes_over_libraries_that_are_half_imported(keys):
    subprocess.run([sys.executable, "-c", CALLER], check=True, timeout=300)
