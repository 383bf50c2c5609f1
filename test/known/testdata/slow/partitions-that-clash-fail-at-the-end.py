"""Two partitions differ only in case, or only in Unicode form, on a file system that ignores those. That needs root and /dev/fuse.
The job should fail in the round that meets them, with no file visible. It runs all its rounds first, and a clash of forms leaves files visible.
"""
from _folding import mount
from _tables import *

(disk := TMP / "disk").mkdir()
mount(disk)
flags, _ = tables()
seen = []
for name, values in {"control": "'a', 'b'", "case": "'a', 'A'", "form": "chr(233), 'e' || chr(769)"}.items():
    write(TMP / "left/0.parquet", f"SELECT i AS k, [{values}][i % 2 + 1] AS p FROM range(3000) t(i)")
    done = lockstep("join", *flags, "--partition-by", "p", "--rounds", 3, "--out", disk / name, "--events", TMP / name)
    if name == "control":
        must(done)
    elif done.returncode == 1 and (saved := events(TMP / name, "saved")):
        seen.append(f"{name}: it fails after {len(saved)} saved rounds, with {len(parquet_files(disk / name))} files visible: {done.said[-200:]}")
bug("\n".join(seen)) if seen else held()
