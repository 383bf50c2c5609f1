"""The command of a program with many short rounds is stopped, as by Ctrl-Z, once a round has begun. The control is not stopped.
The job should finish without its command. It stands still: the lab keeps only 256 notices for the command, and then waits.
"""
from _tables import *

steps = program(f'''# lockstep-input:
import os
def step(r):
    os.makedirs("{TMP}/began-" + r.args, exist_ok=True)
    return r.number < 500
''')
control = must(run(steps, "--args", "control", "--events", TMP / "control.events", out="control"))
job = start("run", steps, "--args", "stopped", "--events", TMP / "events", "--workers", 1, "--out", TMP / "out")
if not wait_for((TMP / "began-stopped").exists):
    cannot("the job did not begin")
job.send_signal(signal.SIGSTOP)
finished = wait_for((TMP / "out/_SUCCESS").exists, 3 * control.wall)
job.send_signal(signal.SIGCONT)
job.wait(180)
held() if finished else bug(f"no output after three times the control's {control.wall:.0f} s")
