"""Who may call the worker: one thread at a time, while its step runs, and only if no call was left half done."""

import contextlib
import gc
import sys
import threading
import time
from collections.abc import Callable, Iterator

from lockstep._worker import Worker

FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5  # seconds


class Turns:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._lock = threading.RLock()
        self._round: int | None = None
        # Why the job must fail. The step may catch the exception, or a thread may drop it, so it is kept.
        self._mistake: str | None = None
        # It is set before a call and cleared after it, since a signal's handler can raise between any two lines.
        self._unfinished = False
        self._interruption: BaseException | None = None

    def begin(self, number: int) -> None:
        self._round = number

    @contextlib.contextmanager
    def take(self, number: int) -> Iterator[Worker]:
        with self._lock:
            if number != self._round:
                self._mistake = f"the Round of round {number} was used after its step had returned"
            self._check()
            self._unfinished = True
            try:
                yield self._worker
            except BaseException as error:
                self._interruption = error
                raise
            self._unfinished = False

    def end(self) -> None:
        with self._lock:
            self._check()
            self._round = None

    def abandon(self) -> None:
        """Keeps other threads from the worker for good, once the one that has the turn is done."""
        self._lock.acquire()

    def _check(self) -> None:
        if self._unfinished:  # Its answer is still to come, and would be taken for the next call's.
            self._mistake = "the step went on in the middle of a call of its Round: it must not catch an exception from one"
        if self._mistake:
            raise RuntimeError(self._mistake) from self._interruption


def await_threads(held: Callable[[], object]) -> None:
    """Waits while threads that may still use a Round are at work. As at Python's exit, daemons do not count.

    If the round were saved without them, a file that one is about to write could be lost with nobody left to say so.
    """
    pause, calm = FIRST_PAUSE, False
    while held() is not None and (
        threads := [t for t in threading.enumerate() if not t.daemon and t is not threading.current_thread()]
    ):
        # It takes two looks: a thread that has just been given a task looks idle until it runs.
        was_calm, calm = calm, not any(map(_is_at_work, threads))
        if was_calm and calm:
            return
        time.sleep(pause)
        if pause < LONGEST_PAUSE <= 2 * pause:
            gc.collect()  # A cycle may be all that holds it.
        pause = min(2 * pause, LONGEST_PAUSE)


def _is_at_work(thread: threading.Thread) -> bool:
    """The threads of an executor last for as long as it does, also while it has no task."""
    frame = sys._current_frames().get(thread.ident or 0)
    if frame is None:
        return False
    if frame.f_globals.get("__name__") == "concurrent.futures.thread" and frame.f_code.co_name == "_worker":
        return not frame.f_locals["work_queue"].empty()
    return type(thread).__module__ != "concurrent.futures.process" and "loky" not in type(thread).__module__
