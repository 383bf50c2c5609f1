"""Finds the processes that a step has left behind, where no parent leads to them."""

import contextlib
import hashlib
import os
import resource
import signal
import time

# Linux has not enforced this limit since 2.4. Like any, it outlasts fork, exec, a new session and an emptied environment.
RLIMIT_LOCKS = 10
STATE, START_TIME = 0, 19  # among the fields of /proc/PID/stat that follow the name
POLL = 0.001  # seconds


class Mark:
    """A value of that limit which only this worker's steps have."""

    def __init__(self) -> None:
        worker = b"%d %s" % (os.getppid(), _stat(os.getppid())[START_TIME])
        self._value = int.from_bytes(hashlib.sha256(worker).digest()[:7])

    def take(self) -> None:
        """Marks this process, and so all that descend from it."""
        with contextlib.suppress(OSError, ValueError):  # The limit is lower already. The step's process group is still killed.
            resource.setrlimit(RLIMIT_LOCKS, (self._value, self._value))

    def kill_all(self) -> None:
        """Returns once no marked process runs."""
        while sum(self._kill(int(name)) for name in os.listdir("/proc") if name.isdigit()):
            time.sleep(POLL)

    def _kill(self, pid: int) -> bool:
        with contextlib.suppress(OSError):  # It has gone, or is another user's.
            if resource.prlimit(pid, RLIMIT_LOCKS)[1] == self._value:
                was_running = _stat(pid)[STATE] != b"Z"  # If so, it may have forked since the listing.
                os.kill(pid, signal.SIGKILL)
                return was_running
        return False


def _stat(pid: int) -> list[bytes]:
    with open(f"/proc/{pid}/stat", "rb") as file:
        return file.read().rpartition(b")")[2].split()


if __name__ == "__main__":  # The worker runs this when somebody else has killed the steps' parent.
    Mark().kill_all()
