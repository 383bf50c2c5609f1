"""The first step starts a thread that is no daemon and waits on a queue. Every worker that ran it dies in the second round, which then puts a task there.
The job should do the task, or fail. It commits without, since it goes back for such a thread only once (checkQueues, internal/python/leftover.go).
"""
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "queued.py").write_text("""
import os, pathlib, queue, threading

tasks, alone = queue.Queue(), threading.active_count()

def step(r):
    if r.number == 1:
        threading.Thread(target=lambda: tasks.get().touch()).start()
        return True
    if threading.active_count() > alone:
        os._exit(9)
    tasks.put(pathlib.Path(r.args, "own"))
""")
done = lockstep("run", TMP / "queued.py", "--args", TMP, "--out", TMP / "out", "--workers", 1, "--memory", "512MiB")
if done.returncode == 2:
    cannot(done.said)
if done.returncode == 0 and not (TMP / "own").exists():
    bug("status 0, and the task was never done")
held("the task was done, or the job failed")
