"""P18, P28: no file of a job is visible before its commit, so an output appears whole or not at all.

A join is partitioned by a column with the values A, C and a:
  link  where OUT/allele=C is a symbolic link to an empty folder, as to another disk;
  case  on a file system that ignores case (this part needs root and /dev/fuse).
The first should finish or be refused at once, and the second fail with no file visible. Both run to their end and then fail, and files stay visible with no _SUCCESS.
Cause: the names are first tried by directory.Publish (store/directory_stage.go), and first compared after all are published (internal/location/publish.go).
Control: the same join into a plain folder.
"""
from _folding import mount
from _tables import *

(TMP / "folding").mkdir()
outs = {"case": TMP / "folding/out"} if mount(TMP / "folding") else {}
flags, _ = tables()
write(TMP / "left/0.parquet", "SELECT i AS k, ['A', 'a', 'C'][i % 3 + 1] AS allele FROM range(3000) t(i)")
join = lambda out: lockstep("join", *flags, "--partition-by", "allele", "--out", out, timeout=100)
must(join(TMP / "plain"))
outs["link"] = TMP / "linked"
(TMP / "linked").mkdir(), (TMP / "disk").mkdir()
(TMP / "linked/allele=C").symlink_to(TMP / "disk")
seen = []
for name, out in outs.items():
    done = join(out)
    if not (out / "_SUCCESS").exists() and parquet_files(out):
        seen.append(f"{name}: status {done.returncode}, and {len(parquet_files(out))} files with {rows_in(out)} of 3000 rows are visible")
    elif name == "link" and done.returncode == 1:
        seen.append("link: the job ran all of its rounds, and then failed for a link that was there from the start")
bug("; ".join(seen)) if seen else held()
