"""One of a launcher's two nodes has lost the mount of the output's folder. That needs root.
The other node should finish the join. It fails: only lab hosts are asked for the folder, and only at a launch.
"""
from _tables import *

private_mounts()
flags, query = tables()
write(TMP / "left/0.parquet", "SELECT i % 3000 AS k FROM range(2000000) t(i)", ", ROW_GROUP_SIZE 100000")
(shared := TMP / "shared").mkdir()
(TMP / "node").write_text('mount -t tmpfs none "$1" && shift && exec "$@"')


def join(name, hidden):
    """The nodes get workers in turn, and the first sees an empty folder in the place of `hidden`."""
    turn = f"{TMP}/{name}.turn"
    is_first = f"flock {TMP} sh -c 'mkdir {turn} 2>/dev/null || ! rmdir {turn}'"
    scheduler = f'f() {{ {is_first} && exec unshare -m sh {TMP}/node {hidden} "$@"; exec "$@"; }}; f'
    return lockstep("join", *flags, "--plan", "shuffle", "--out", shared / name, "--advertise", "127.0.0.1", "--launcher", scheduler)


(TMP / "unused").mkdir()
must(join("control", TMP / "unused"))
if (done := join("out", shared)).returncode:
    bug(f"status {done.returncode}: {done.said}")
assert holds(shared / "out", query)
held()
