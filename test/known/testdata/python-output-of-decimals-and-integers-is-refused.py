"""The first file has 12.25 as a decimal128(18, 2), and another 7 as an int32. Readers get both back exactly, but the job fails.
_holds (python/src/lockstep/_output.py) wants 20 digits before the point for every integer type, which only 64 bits need.
"""
from decimal import Decimal

import pyarrow.parquet as pq
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "sums.py").write_text("""
from decimal import Decimal
import pyarrow as pa

def step(r):
    r.write({"v": pa.array([7], pa.int32()) if r.rank else pa.array([Decimal("12.25")], pa.decimal128(18, 2))})
""")
done = lockstep("run", TMP / "sums.py", "--out", TMP / "out", "--workers", 2, "--memory", "512MiB")
if "wrote the column v" in done.said:
    bug(done.said)
if done.returncode:
    cannot(done.said)
for got in pq.read_table(TMP / "out")["v"].to_pylist(), [v for v, in sql(f"FROM '{TMP}/out/*.parquet'")]:
    if sorted(got) != [7, Decimal("12.25")]:
        bug(f"it reads back as {got}")
held("it is committed, and reads back exactly")
