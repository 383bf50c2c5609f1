"""One date in 9999 among 1.5 million INT96 values fails r.read, if another file has most of the table's bytes."""
from case import *
import datetime, pyarrow as pa, pyarrow.parquet as pq

os.chdir(TMP)
os.mkdir("home")
near, far = (pa.scalar(datetime.datetime(year, 1, 1)) for year in (2020, 9999))
int96 = dict(use_deprecated_int96_timestamps=True, store_schema=False)


def run(name, **more):
    os.mkdir(name)
    pq.write_table(pa.table({"t": pa.chunked_array([pa.repeat(near, 1_500_000), pa.repeat(far, 1)])}), f"{name}/a.parquet", **int96)
    pq.write_table(pa.table({"t": pa.repeat(near, 20_000), **more}), f"{name}/b.parquet", **int96)
    Path(f"home/{name}.py").write_text(f"# lockstep-input: {name}\ndef step(r): r.write(r.read('{name}', columns=['t']))")
    return lockstep("run", f"home/{name}.py", "--out", f"out-{name}", "--workers", 1, "--no-namespaces")


if (control := run("control")).returncode:
    cannot(control.said)
if (done := run("wide", b=[os.urandom(8000) for _ in range(20_000)])).returncode:
    bug(done.said[-260:])
held()
