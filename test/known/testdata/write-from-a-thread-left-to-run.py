"""A daemon thread holds a Round, and writes with it only after the step has stopped waiting for it.
The job should have the file, or fail. It commits without it, with status 0.
await_threads (python/src/lockstep/_turns.py) cannot tell such a thread from one that never writes.
"""
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "late.py").write_text('''
import threading, time

def write(r):
    time.sleep(40)
    r.write({"n": [1]})

def step(r):
    threading.Thread(target=write, args=[r], daemon=True).start()
''')
done = lockstep("run", TMP / "late.py", "--out", TMP / "out", "--workers", 1, "--memory", "512MiB")
if done.returncode == 0 and not list((TMP / "out").glob("*.parquet")):
    bug("status 0 without the thread's file")
held(done.said[-150:])
