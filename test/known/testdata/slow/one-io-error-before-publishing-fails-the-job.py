"""One EIO in a directory's check before publishing fails the job, and the same command then finishes it."""
from case import *

if not shutil.which("strace"):
    cannot("there is no strace")
write(TMP / "t.parquet", "SELECT i AS k FROM range(1000) t(i)")


def join(out, *only):
    inject = ["strace", "-f", "--seccomp-bpf", "-o", TMP / "trace", *only, "-e", "trace=linkat", "-e", "inject=linkat:error=EIO:when=1+2"]
    command = [BIN, "join", "--left", TMP / "t.parquet", "--right", TMP / "t.parquet", "--on", "k", "--out", TMP / out, "--workers", "1", "--no-namespaces"]
    return subprocess.run([*inject, "timeout", "-k", "2", "30", *command], capture_output=True, text=True)


control = join("control", "-P", TMP / "control/_SUCCESS")
if "INJECTED" not in (TMP / "trace").read_text() or not holds(TMP / "control", "FROM range(1000)"):
    cannot(control.stderr[-300:])
for attempt in range(3):
    done = join(f"out{attempt}")
    last = done.stderr.strip().splitlines()[-1]
    if done.returncode == 1 and last.startswith("lockstep:") and "/staged/" in last:
        bug(last)
held()
