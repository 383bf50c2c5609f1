"""Only the command's machine loses the store, and its coordinator is killed. A standby that still has the store finishes the job.
The command should exit with 0. It exits with 1 at --round-timeout: only the store could tell it of the standby's work.
"""
import atexit, secrets, threading

from _proxy import Proxy
from _tables import *

bucket = start_s3()
tables(bucket)
os.environ["LOCKSTEP_SECRET"] = secrets.token_hex(32)
host = serve(BIN, "lab-host", "--no-namespaces", "--listen", "ADDRESS", "--memory", "256MiB", "--events", TMP / "workers")
rendezvous = serve(BIN, "rendezvous", "--listen", "ADDRESS")
address = f"127.0.0.1:{free_port()}"
standby = subprocess.Popen([BIN, "coordinator", "--standby", "--out", "s3://test/out", "--listen", address], stdout=subprocess.DEVNULL)
atexit.register(standby.kill)
lost = threading.Event()


def from_the_first_save(request):
    if b'"save":' in request.body:
        lost.set()
    if lost.is_set():
        time.sleep(300)


Proxy(from_the_first_save)  # Only what is started from here on goes through it.
job = start("join", "--left", "s3://test/left", "--right", "s3://test/right", "--on", "k", "--out", "s3://test/out", "--workers", 2, "--memory", "256MiB",
            "--hosts", host, "--rendezvous", rendezvous, "--standbys", address, "--round-timeout", "15s")
if not lost.wait(60):
    cannot("no round came to be saved")
for coordinator in descendants(job.pid, "coordinator"):
    os.kill(coordinator, signal.SIGKILL)
status = job.wait(120)
if not (bucket / "out/_SUCCESS").exists():
    cannot("the standby did not finish the job")
if status != 0:
    assert "cannot tell whether" in (said := job.stdout.read()), said
    bug(f"status {status} over a committed output")
held()
