"""verify --workers judges a row group alone, though it holds its index and the output's too. It loses its workers, and should
pass or say at once that it needs more memory. checkRoom is in internal/programs/verify/file.go.
"""
from case import *

for side in "lr":
    write(TMP / side / "a.parquet", "SELECT range AS k FROM range(1400000)", ", ROW_GROUP_SIZE 2000000")
job = ["--left", TMP / "l", "--right", TMP / "r", "--on", "k", "--out", TMP / "out", "--workers", 1]
if (done := lockstep("join", *job)).returncode:
    cannot(done.said)
done = lockstep("verify", *job, "--memory", "128MiB", timeout=60)
if done.returncode and "more memory" not in done.said:
    bug(done.said)
held(done.said[-150:])
