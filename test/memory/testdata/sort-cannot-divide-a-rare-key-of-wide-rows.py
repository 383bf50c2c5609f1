"""Three rare keys of an ORDER BY have 400 rows of 100 KB each, among 4 million narrow rows. Workers of 128 MiB must spill and sort them."""
from case import *

QUERY = "SELECT * FROM t ORDER BY pos"


def query(key):
    shutil.rmtree(TMP / "out", ignore_errors=True)
    write(TMP / "t.parquet", f"SELECT i AS id, if(i % 3334 = 7, {key}, hash(i) % 4000000)::INT AS pos, if(i % 3334 = 7, repeat(md5(i::VARCHAR), 3200), i::VARCHAR) AS alt FROM range(4000000) t(i)", ", ROW_GROUP_SIZE 20480")
    done = lockstep("sql", QUERY, "--table", f"t={TMP}/t.parquet", "--workers", 4, "--memory", "128MiB", "--out", TMP / "out", "--report", TMP / "report.json")
    if done.returncode:
        return f"status {done.returncode} after {len(json.loads((TMP / 'report.json').read_text())['rounds'])} rounds: {done.said.split('lockstep: ')[-1]}"
    if not holds(TMP / "out", f"FROM '{TMP}/t.parquet'"):
        bug("the output is wrong")


if why := query("i"):
    cannot(f"it fails too if the wide rows' keys differ: {why}")
if why := query("1000000 * (1 + i % 3)"):
    bug(why)
held()
