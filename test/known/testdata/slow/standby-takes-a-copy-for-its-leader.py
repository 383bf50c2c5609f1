"""P36, P32. It costs time only.
A job's submitter is killed, and a copy of its location is resumed with the same flags, so with the same --first-port. The original's standby does not take over
for as long as the copy runs. In the control the copy has other ports.
Cause: leaderWatch.call (internal/coordinator/standby.go) compares only the job, which a copy shares, and not the run or the takeover's nonce. 08eb69c1 has it too.
"""
from _standby import *


def goes_on(name, same_port):
    out, port = TMP / name, free_ports()
    standby = start("coordinator", "--standby", "--out", out, "--listen", f"127.0.0.1:{port + 9}")
    original = submit(out, 150, port, "--standbys", f"127.0.0.1:{port + 9}")
    subprocess.run(["cp", "-a", out, TMP / f"{name}-copy"], capture_output=True)
    time.sleep(1), send(signal.SIGKILL, original), time.sleep(.1)
    entries = lambda: len(list(out.glob("_lockstep/*/log/*.json")))
    before, copy = entries(), submit(TMP / f"{name}-copy", 150, port if same_port else free_ports())
    for _ in range(100):
        if went := entries() > before + 1:
            break
        time.sleep(.2)
    if copy.poll() is not None:
        cannot("the copy has ended")
    standby.kill(), send(signal.SIGINT, copy)
    return went


if not goes_on("control", False):
    cannot("the control did not go on")
held() if goes_on("out", True) else bug("the standby has not taken over 20 s after its leader died")
