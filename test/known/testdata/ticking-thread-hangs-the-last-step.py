"""A thread that is no daemon ticks for ever while something holds the Round. The job has all its rows, and should commit.
await_threads (python/src/lockstep/_turns.py) waits for it without end in the last step, since it might still write.
"""
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "ticks.py").write_text("""
import threading, time

def tick(r):
    while True:
        time.sleep(0.1)

def step(r):
    threading.Thread(target=tick, args=[r]).start()
    r.write({"n": [1]})
""")
done = lockstep("run", TMP / "ticks.py", "--out", TMP / "out", "--workers", 1, "--memory", "512MiB", "--hang-timeout", "4s", timeout=15)
if done.returncode == 2:
    cannot(done.said)
if done.returncode:
    bug(f"status {done.returncode}: {done.said}")
held("it is committed")
