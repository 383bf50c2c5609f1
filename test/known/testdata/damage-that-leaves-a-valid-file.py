"""One bit of a value is flipped in a page that has no checksum.
The job should fail. It gives the other value with status 0: the damaged file is as valid as the sound one.
"""
import pyarrow as pa, pyarrow.parquet as pq

from _tables import *

file, value = TMP / "t.parquet", 0x1122334455667788
pq.write_table(pa.table({"v": [0, value, 2**62]}), file, compression="none", use_dictionary=False)
file.write_bytes(file.read_bytes().replace(value.to_bytes(8, "little"), (value ^ 1).to_bytes(8, "little")))
done = lockstep("sql", "--table", f"t={file}", "--out", TMP / "out", "--workers", 1, "SELECT v FROM t")
if done.returncode == 0 and (value ^ 1,) in sql(f"FROM '{TMP}/out/*.parquet'"):
    bug("status 0 with the damaged value")
held(done.said)
