"""A job with a standby is stopped by Ctrl-C while its coordinator is frozen, and the store answers writes with 503 SlowDown for 20 s.
The job should stay stopped. Instead the standby takes it over once the store is back, and commits it.
Only a coordinator that is in charge, or an entry in the log, can tell a standby that its job has ended, and the command gives up on both after 13 s.
"""
import atexit, secrets, signal
from case import *
from _proxy import Proxy, error
from _rounds import Job, gated

program, gate, objects, busy_until = gated(2, 3), TMP / "gate", start_s3(), [0]
Proxy(lambda request: error(503, "SlowDown") if request.command == "PUT" and time.monotonic() < busy_until[0] else None)
os.environ["LOCKSTEP_SECRET"] = secrets.token_hex(32)
host = serve(BIN, "lab-host", "--no-namespaces", "--listen", "ADDRESS", "--executable", program, "--memory", "256MiB", "--events", TMP / "workers")
rendezvous = serve(BIN, "rendezvous", "--listen", "ADDRESS")
with socket.create_server(("127.0.0.1", 0)) as probe:
    address = f"127.0.0.1:{probe.getsockname()[1]}"
job = Job("run", program, "--out", "s3://test/out", "--workers", 2, "--memory", "256MiB", "--args", gate, "--hosts", host, "--rendezvous", rendezvous, "--standbys", address)
standby = subprocess.Popen([program, "coordinator", "--standby", "--out", "s3://test/out", "--listen", address], stdout=(TMP / "standby").open("w"))
atexit.register(standby.kill)
job.until("opened", round=2)
time.sleep(2)
busy_until[0] = time.monotonic() + float(os.environ.get("OUTAGE", 20))
os.kill(descendants(job.process.pid, "coordinator")[0], signal.SIGSTOP)
job.process.send_signal(signal.SIGINT)
if (status := job.wait(60)) != 1:
    cannot(f"the interrupted command ended with {status}: {job.said()}")
gate.touch()
try:
    standby.wait(45)
except subprocess.TimeoutExpired:
    pass
if (objects / "out/_SUCCESS").exists():
    bug(f"the command ended with status 1 ({job.report()['reason']}), and then the standby committed the job")
held()
