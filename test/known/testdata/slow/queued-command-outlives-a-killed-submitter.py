"""A submitter gets SIGKILL while its launcher's command waits in a queue behind timeout(1).
That command should end, as it does without timeout. It stays: timeout makes a process group of its own, and the guard signals only its own group.
"""
import select

from _tables import *

flags, _ = tables()


def outlives(name, prefix):
    (queue := TMP / f"{name}.queue").touch()
    launcher = f"{prefix} sh -c 'echo $$ >> {queue}; exec sleep 100'"
    submitter = start("join", *flags, "--out", TMP / name, "--advertise", "127.0.0.1", "--launcher", launcher)
    if not wait_for(lambda: queue.read_text().count("\n") == 2):
        cannot("the workers were not launched")
    queued = [os.pidfd_open(int(pid)) for pid in queue.read_text().split()]
    submitter.kill()
    running = lambda: set(queued) - set(select.select(queued, [], [], 0)[0])
    wait_for(lambda: not running(), 20)
    for process in (left := running()):
        signal.pidfd_send_signal(process, signal.SIGTERM)
    return len(left)


if outlives("control", ""):
    cannot("commands stay without timeout too")
bug(f"{left} commands are still queued after 20 s") if (left := outlives("behind", "timeout 100")) else held()
