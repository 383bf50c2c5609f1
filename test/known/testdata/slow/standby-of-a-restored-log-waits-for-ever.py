"""P36, P32. A standby is paused while its job is killed, restored from a backup of a few rounds before, and resumed. The standby wakes, and then the
submitter is lost. The standby never takes over, and says nothing. Nor does it end if the job succeeds. In the control the backup is not restored.
Cause: Standby (internal/coordinator/standby.go) keeps the History that it has read. The next entry does not fit that, and
any error of CatchUp, even an UnusableError, counts as a sign of life (seen = now). It should read the log anew. 08eb69c1 has it too.
"""
from _standby import *


def entry(out, n):
    for _ in range(1500):
        if any(out.glob(f"_lockstep/*/log/{n:08}.json")):
            return
        time.sleep(.02)
    cannot(f"no entry {n}")


def finishes(name, restores):
    out, port, backup = TMP / name, free_ports(), TMP / f"{name}-backup"
    address = f"127.0.0.1:{port + 9}"
    standby = start("coordinator", "--standby", "--out", out, "--listen", address)
    first = submit(out, 16, port, "--standbys", address)
    time.sleep(.1), subprocess.run(["cp", "-a", out, backup])
    entry(out, 7), time.sleep(.2)
    standby.send_signal(signal.SIGSTOP), send(signal.SIGKILL, first)
    if restores:
        time.sleep(.5), shutil.rmtree(out), subprocess.run(["cp", "-a", backup, out])
    second = submit(out, 16, port, "--standbys", address)
    entry(out, 10), standby.send_signal(signal.SIGCONT)
    entry(out, 13), send(signal.SIGKILL, second)
    return ended(standby, 25) == 0 and holds(out, WANT.replace("1, 7", "1, 17"))


if not finishes("control", False):
    cannot("the control did not finish")
held() if finishes("out", True) else bug("25 s after its leader died, the standby has neither finished the job nor ended")
