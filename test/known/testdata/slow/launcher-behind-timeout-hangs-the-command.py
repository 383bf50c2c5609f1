"""P105, P47, P32. machines.md: the launcher's command "gets SIGTERM when the job ends, however that happens".
With `--launcher 'timeout 1h srun ...'`, a command that is still in the queue gets nothing, and stays there after the job has succeeded.
If /bin/sh replaces itself by the command, as bash does and as `exec` asks for, lockstep itself does not end until the queue lets that command run.
Cause: timeout(1) makes a process group of its own. The launcher (internal/lab/launcher/process.go) signals only the guard's group, never
the command's pid or descendants, and group.wait then waits in cmd.Wait without a limit. internal/python/child.go knows of this trait of timeout(1).
"""
from case import *
import signal

write(TMP / "t/a.parquet", "SELECT i AS k FROM range(1000) t(i)")
# A scheduler with two free places. A third command waits in the queue.
(TMP / "srun").write_text('d=$1; shift\nif mkdir $d/1 2>/dev/null || mkdir $d/2 2>/dev/null; then exec "$@"; fi\necho $$ >> $d/queued; exec sleep 150\n')


def run(name, prefix):
    (d := TMP / name).mkdir()
    p = subprocess.Popen([BIN, "join", "--left", TMP / "t", "--right", TMP / "t", "--on", "k", "--out", d / "out", "--workers", "3", "--advertise", "127.0.0.1",
                          "--launcher", f"{prefix} sh {TMP}/srun {d}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for _ in range(900):
        if (d / "out/_SUCCESS").exists() or p.poll() is not None:
            break
        time.sleep(0.1)
    try:
        p.wait(30)
    except subprocess.TimeoutExpired:
        p.kill()
    hung = p.wait() == -9
    time.sleep(7 if prefix else 1)
    left = [int(pid) for pid in (d / "queued").read_text().split() if Path(f"/proc/{pid}").exists() and b"sleep" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    for pid in left:
        os.kill(pid, signal.SIGTERM)
    if not (d / "out/_SUCCESS").exists():
        cannot("the job did not finish")
    return hung, len(left)


if (control := run("control", "")) != (False, 0):
    cannot(f"the control gave {control}")
plain, replaced = run("plain", "timeout 1h"), run("replaced", "exec timeout 1h")
if plain != control or replaced != control:
    bug(f"(lockstep still runs 30 s after _SUCCESS, commands left in the queue) is {plain} behind `timeout 1h`, and {replaced} behind `exec timeout 1h`")
held()
