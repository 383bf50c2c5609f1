"""The first file has 1.25 as a decimal32(9, 6), and another 0.0001 as a decimal128(20, 12). Readers get both back exactly, but the job fails.
_holds (python/src/lockstep/_output.py) counts the zeros that follow the point as digits, though the stored number, 10**8, fits 32 bits.
"""
from decimal import Decimal

import pyarrow.parquet as pq
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "small.py").write_text("""
from decimal import Decimal
import pyarrow as pa

def step(r):
    r.write({"v": pa.array([Decimal("0.0001")], pa.decimal128(20, 12)) if r.rank else pa.array([Decimal("1.25")], pa.decimal32(9, 6))})
""")
done = lockstep("run", TMP / "small.py", "--out", TMP / "out", "--workers", 2, "--memory", "512MiB")
if "wrote the column v" in done.said:
    bug(done.said)
if done.returncode:
    cannot(done.said)
for got in pq.read_table(TMP / "out")["v"].to_pylist(), [v for v, in sql(f"FROM '{TMP}/out/*.parquet'")]:
    if sorted(got) != [Decimal("0.0001"), Decimal("1.25")]:
        bug(f"it reads back as {got}")
held("it is committed, and reads back exactly")
