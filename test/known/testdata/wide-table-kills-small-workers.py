"""A table of 300 integer columns is joined by lookup on workers of 96 MiB, with no fault. They are killed for their memory, and the job
fails with status 1. It is neither refused nor planned to fit. Workers of 128 MiB peak at about 103 MiB, and succeed.
The live heap is about 65 MB, as it was before: the plan does not bound what so many columns take. It used just to finish, mostly
with one kill. Workers now hash the embedded source (library() in build.go), and about 4 MiB more of the executable are resident.
"""
from case import *

columns = ", ".join(f"((range * {c + 3}) % 1000)::INT AS c{c}" for c in range(300))
for i in range(3):
    write(TMP / f"left/{i}.parquet", f"SELECT range AS id, (hash(range) % 5500)::BIGINT AS k, {columns} FROM range({i * 200000}, {(i + 1) * 200000})", ", ROW_GROUP_SIZE 20000")
write(TMP / "right/0.parquet", "SELECT range % 5000 AS k, md5(range::VARCHAR) AS name FROM range(6000)")
done = lockstep("join", "--left", TMP / "left", "--right", TMP / "right", "--on", "k", "--how", "left", "--plan", "lookup", "--out", TMP / "out", "--workers", 3, "--memory", "96MiB")
if kills := (done.stdout + done.stderr).count("for using more than"):
    bug(f"{kills} workers were killed for their memory, and the status is {done.returncode}")
if done.returncode:
    cannot(done.said)
held()
