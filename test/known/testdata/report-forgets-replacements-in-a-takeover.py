"""A worker is killed and replaced in round 2, and then the coordinator is killed before that round is saved.
The report should count one replacement. It counts none, and lists no death.
Incidents reach the log only with a save or a redo (Machine.append in internal/coordinator/rounds.go), and the next coordinator adopts the replacement like any other worker.
"""
import signal
from case import *
from _rounds import Job, gated

program, gate = gated(2, 3), TMP / "gate"
job = Job("run", program, "--out", TMP / "out", "--workers", 2, "--args", gate, "--no-namespaces")
job.until("opened", round=2)
os.kill(descendants(job.process.pid, "worker")[0], signal.SIGKILL)
job.until("admitted", count=3)
time.sleep(2)
os.kill(descendants(job.process.pid, "coordinator")[0], signal.SIGKILL)
job.until("adopted", count=2)
gate.touch()
if job.wait(60) != 0:
    cannot(job.said())
if job.report()["replacements"] == 0:
    bug("a worker was replaced, and the report counts no replacement")
held()
