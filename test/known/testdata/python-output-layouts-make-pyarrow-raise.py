"""Files whose Arrow layouts differ are committed, and pyarrow cannot read them as one table. The job should fail, or be readable.
_plain and _arrow.leaves (python/src/lockstep) take all layouts that Parquet stores alike for one.
"""
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
import pyarrow as pa
import pyarrow.dataset

(TMP / "views.py").write_text("""
import pyarrow as pa

def step(r):
    r.write({"v": pa.array(["b"]).dictionary_encode() if r.rank else pa.array(["a"], pa.string_view())})
""")
(TMP / "lists.py").write_text("""
import pyarrow as pa

def step(r):
    r.write({"v": [[1, 2]] if r.rank else pa.array([[1]], pa.list_(pa.int64(), 1))})
""")
for name in "views", "lists":
    done = lockstep("run", TMP / f"{name}.py", "--out", TMP / name, "--workers", 2, "--memory", "512MiB")
    if done.returncode == 0:
        try:
            pyarrow.dataset.dataset(TMP / name).to_table()
        except pa.ArrowException as error:
            bug(f"{name}: {error}")
held("both fail or can be read")
