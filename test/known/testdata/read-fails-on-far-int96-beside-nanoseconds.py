"""An INT96 column has 9999-12-31 in one file, and a time with nanoseconds in another.
r.read should give both. It fails the job: no unit of Arrow's timestamps holds the two.
"""
import datetime

import pyarrow as pa, pyarrow.parquet as pq

from _tables import *

(TMP / "t").mkdir()
for name, column in {"far": pa.array([datetime.datetime(9999, 12, 31)]), "fine": pa.array([1], pa.timestamp("ns"))}.items():
    pq.write_table(pa.table({"ts": column}), TMP / f"t/{name}.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
done = run(program(f'''# lockstep-input: {TMP}/t
def step(r):
    r.write({{"rows": [r.read("{TMP}/t").read_all().num_rows]}})
'''))
if done.returncode != 0:
    assert "INT96" in done.stderr, done.said
    bug(done.said)
held()
