"""A command is interrupted while the store is away, and while its standby, which is frozen here, can reach nobody.
The job should stay stopped. The standby finishes it: all that it sees is what a lost machine would show.
"""
import secrets, threading

from _proxy import Proxy, error
from _tables import *

bucket = start_s3()
tables(bucket)
away = threading.Event()


def from_the_first_save(request):
    if b'"save":' in request.body:
        away.set()
    return error(503, "ServiceUnavailable") if away.is_set() else None


proxy = Proxy(from_the_first_save)
os.environ["LOCKSTEP_SECRET"] = secrets.token_hex(32)
host = serve(BIN, "lab-host", "--no-namespaces", "--listen", "ADDRESS", "--memory", "256MiB")
rendezvous = serve(BIN, "rendezvous", "--listen", "ADDRESS")
address = f"127.0.0.1:{free_port()}"
standby = start("coordinator", "--standby", "--out", "s3://test/out", "--listen", address)
standby.send_signal(signal.SIGSTOP)  # Once it has called the coordinator, its kernel would take the word of the stop for it.
job = start("join", "--left", "s3://test/left", "--right", "s3://test/right", "--on", "k", "--out", "s3://test/out", "--workers", 2, "--memory", "256MiB",
            "--hosts", host, "--rendezvous", rendezvous, "--standbys", address)
if not away.wait(60):
    cannot("no round came to be saved")
job.send_signal(signal.SIGINT)
said, _ = job.communicate(timeout=120)
if job.returncode == 0 or (bucket / "out/_SUCCESS").exists():
    cannot(f"the job was not stopped: {said}")
proxy.hook = lambda request: None
standby.send_signal(signal.SIGCONT)
standby.communicate(timeout=120)
if (bucket / "out/_SUCCESS").exists():
    bug("the standby has committed the job")
held()
