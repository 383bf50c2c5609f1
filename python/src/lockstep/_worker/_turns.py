"""Who may call the worker: one thread or forked process at a time, while the step runs, if no call was left half done."""

import contextlib
import fcntl
import mmap
import os
import threading
from collections.abc import Iterator

from lockstep._worker._connection import Worker

# The flags that forked processes share with the step's.
RETURNED, UNFINISHED, USED_LATE, WENT_ON = SHARED = range(4)


class Turns:
    def __init__(self, worker: Worker, descriptor: int) -> None:
        self._worker, self._descriptor = worker, descriptor
        self._lock = threading.RLock()
        os.register_at_fork(after_in_child=lambda: setattr(self, "_lock", threading.RLock()))
        # Mistakes are kept, since the step may catch the exception, or a thread or a process may drop it.
        self._shared = mmap.mmap(-1, len(SHARED))
        self._interruption: BaseException | None = None

    @contextlib.contextmanager
    def take(self, may_be_late: bool = False) -> Iterator[Worker]:
        """A call that may be late changes nothing, so if the step has returned it only raises, and the job goes on."""
        with self._lock:
            fcntl.lockf(self._descriptor, fcntl.LOCK_EX)
            try:
                if may_be_late and self._shared[RETURNED]:
                    raise RuntimeError("the step has returned")
                self._shared[USED_LATE] |= self._shared[RETURNED]
                self.check()
                # It is set before a call and cleared after it, since a signal's handler can raise between any two lines.
                self._shared[UNFINISHED] = True
                try:
                    yield self._worker
                except BaseException as error:
                    self._interruption = error
                    raise
                self._shared[UNFINISHED] = False
            finally:
                fcntl.lockf(self._descriptor, fcntl.LOCK_UN)

    def close(self) -> None:
        """Makes a mistake of every call that begins from now on."""
        self._shared[RETURNED] = True

    def keep(self) -> None:
        """Keeps others from the worker for good, once the one that has the turn is done."""
        self._lock.acquire()
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)

    def check(self) -> None:
        """Raises if there has been a mistake. The caller has the turn."""
        if self._shared[UNFINISHED]:  # Its answer is still to come, and would be taken for the next call's.
            self._shared[WENT_ON] = True
        if self._shared[WENT_ON]:
            mistake = "the step went on in the middle of a call of its Round: it must not catch an exception from one"
            raise RuntimeError(mistake) from self._interruption
        if self._shared[USED_LATE]:
            raise RuntimeError("r was used after its step had returned: wait in the step for whatever uses it")
