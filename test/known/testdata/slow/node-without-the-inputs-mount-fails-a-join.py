"""It needs root, for a mount namespace.

The inputs have a mount of their own, and ONE worker starts, once, on a node that lacks it. The join fails at once with "changed or removed after
the job began: start again, into a new output location", though nothing has changed. Controls: no such node, and one mount for inputs and output.
Cause: explainAbsence (internal/worker/mount.go) looks only at the OUTPUT's folder. Nobody checks one worker's word against the coordinator's view.
"""
from case import TMP, bug, cannot, held, holds, lockstep, write

(shared := TMP / "shared").mkdir()
for folder in shared, TMP / "other":
    write(folder / "l.parquet", "SELECT i AS k FROM range(2000000) t(i)", ", ROW_GROUP_SIZE 100000")
    write(folder / "r.parquet", "SELECT i AS k, i AS v FROM range(1000) t(i)")


def failure(name, inputs, mount):
    (node := TMP / f"{name}.sh").write_text(f'''if mkdir {TMP}/{name}.once 2>/dev/null; then exec unshare -m sh -c '{mount} && exec "$@"' - "$@"; fi\nexec "$@"\n''')
    done = lockstep("join", "--left", inputs / "l.parquet", "--right", inputs / "r.parquet", "--on", "k", "--out", shared / name, "--workers", 4,
                    "--memory", "512MiB", "--launcher", f"sh {node}", "--advertise", "127.0.0.1", timeout=60)
    return (done.returncode or not holds(shared / name, "SELECT i, i FROM range(1000) t(i)")) and f"status {done.returncode}: {done.said[-200:]}"


if control := failure("calm", TMP / "other", "true") or failure("one", shared, f"mount -t tmpfs none {shared}"):
    cannot(control)
bug(found) if (found := failure("out", TMP / "other", f"mount -t tmpfs none {TMP}/other")) else held()
