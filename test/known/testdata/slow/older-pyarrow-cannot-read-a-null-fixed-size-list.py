"""A left join leaves a fixed-size list NULL. pyarrow 22 and 25, which this installs, should read the output, as that of the inner join.
They raise ArrowInvalid.
"""
from case import *
CODE = """
from case import *
import pyarrow as pa, pyarrow.parquet as pq
package = python_package()
pq.write_table(pa.table({"k": [1], "embedding": pa.array([[0.5, 1.5]], pa.list_(pa.float32(), 2))}), TMP / "e.parquet")
pq.write_table(pa.table({"k": [1, 2]}), TMP / "l.parquet")
for how in "inner", "left":
    result = package.join(TMP / "l.parquet", TMP / "e.parquet", on="k", how=how, out=TMP / how, workers=1, progress=False)
    try:
        print(result.dataset().to_table().num_rows)
    except pa.ArrowException as error:
        print(repr(error))
"""
wrong = []
for release in "22.0.0", "25.0.1":
    if subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--no-compile", "--target", TMP / release, f"pyarrow=={release}"], capture_output=True).returncode:
        cannot(f"pip did not install pyarrow {release}")
    done = subprocess.run([sys.executable, "-c", CODE], env=os.environ | {"PYTHONPATH": f"{TMP / release}:{os.environ['PYTHONPATH']}"}, capture_output=True, text=True, timeout=200)
    lines = done.stdout.splitlines()
    if done.returncode or lines[0] != "1":
        cannot(done.stdout + done.stderr[-500:])
    wrong += [f"pyarrow {release}: {lines[1]}"] * (lines[1] != "2")
bug("the output of a left join cannot be read: " + "; ".join(wrong)) if wrong else held()
