"""A query appends to a partitioned Delta table. Polars before 2.2, which this installs, should read it, as after an append by deltalake.
It raises for the whole table, since it takes the partitions from the folders' names.
"""
from case import *
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
package = python_package()
RELEASES = ["1.44.2", "2.1.0"]
FIRST, MORE = pa.table({"k": [1, 2], "chrom": ["chr1", "chr2"]}), pa.table({"k": [3, 4], "chrom": ["chr1", "chr2"]})
for name in "control", "ours":
    write_deltalake(TMP / name, FIRST, partition_by=["chrom"])
write_deltalake(TMP / "control", MORE, mode="append")
package.sql("FROM t", tables={"t": MORE}, out=DeltaTable(TMP / "ours"), workers=1, progress=False)
WANTED = "[(1, 'chr1'), (2, 'chr2'), (3, 'chr1'), (4, 'chr2')]"


def read(release, name):
    code = "import polars, sys; print(polars.read_delta(sys.argv[1]).sort('k').rows())"
    done = subprocess.run([sys.executable, "-c", code, TMP / name], env=os.environ | {"PYTHONPATH": str(TMP / release)}, capture_output=True, text=True, timeout=120)
    return done.stdout.strip() or next((line for line in done.stderr.splitlines() if "Error" in line), done.stderr)[:160]


wrong = []
for release in RELEASES:
    if subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--no-compile", "--target", TMP / release, f"polars=={release}"], capture_output=True).returncode:
        cannot(f"pip did not install Polars {release}")
    if (got := read(release, "control")) != WANTED:
        cannot(f"Polars {release} does not read the control: {got}")
    if (got := read(release, "ours")) != WANTED:
        wrong.append(f"Polars {release}: {got}")
bug("after one commit of Lockstep's: " + "; ".join(wrong)) if wrong else held()
