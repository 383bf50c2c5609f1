"""Who may call the worker: one thread at a time, while its step runs, and only if no call was left half done."""

import contextlib
import gc
import itertools
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import FrameType

from lockstep._worker import Worker

FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5  # seconds
FOR_A_DAEMON = 5  # seconds. Most daemons never end, so waiting for one is mostly time lost.

_in_the_background = weakref.WeakSet[threading.Thread]()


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


def await_threads(held: Callable[[], object], goes_on: bool, patience: float) -> None:
    """Waits while threads that may still use a Round are at work, since a file that one is about to write could be lost.

    Nothing tells such a thread from one that only ticks in the background, so each is waited for in vain only once.
    If the job may end here, nobody would notice a late write: as at Python's exit, only daemons are then left behind.
    """
    began, pause, calm = time.monotonic(), FIRST_PAUSE, False
    while held() is not None and (threads := set(threading.enumerate()) - {threading.current_thread()}):
        working, waited = list(filter(_is_at_work, threads)), time.monotonic() - began
        _in_the_background.update(t for t in working if waited > (min(patience, FOR_A_DAEMON) if t.daemon else patience))
        # It takes two looks: a thread that has just been given a task looks idle until it runs.
        was_calm, calm = calm, all(t in _in_the_background and (goes_on or t.daemon) for t in working)
        if was_calm and calm:
            return
        time.sleep(pause)
        if pause < LONGEST_PAUSE <= 2 * pause:
            gc.collect()  # A cycle may be all that holds it.
        pause = min(2 * pause, LONGEST_PAUSE)


def _is_at_work(thread: threading.Thread) -> bool:
    top = sys._current_frames().get(thread.ident or 0)
    if top is None:
        return False
    stack = [frame for frame, _ in traceback.walk_stack(top)]
    if thread.daemon and not any(map(_is_the_job_s, stack)):
        return False  # It is a library's, or a pool's that has no task.
    # The threads of an executor last for as long as it does, also while it has no task.
    if _place(top) == ("concurrent.futures.thread", "_worker"):
        return not top.f_locals["work_queue"].empty()
    if hasattr(thread, "pending_work_items"):  # It manages a pool of processes, and runs their futures' callbacks.
        return bool(thread.pending_work_items) or all(frame.f_code.co_name != "wait_result_broken_or_wakeup" for frame in stack)
    return not _awaits_another_thread(stack)


def _awaits_another_thread(stack: Sequence[FrameType]) -> bool:
    """Reports whether the job's own code waits for a queue or an event without a limit, and has not been woken."""
    callers = (frame for frame in stack if _place(frame)[0] not in ("threading", "queue"))
    if _place(stack[0]) != ("threading", "wait") or not any(map(_is_the_job_s, itertools.islice(callers, 1))):
        return False
    known = stack[0].f_locals
    return known["timeout"] is None and known.get("waiter") in getattr(known["self"], "_waiters", ())


def _place(frame: FrameType) -> tuple[str | None, str]:
    return frame.f_globals.get("__name__"), frame.f_code.co_name


def _is_the_job_s(frame: FrameType) -> bool:
    """The modules that travel with a job, of which this is one, have a loader of their own."""
    return type(frame.f_globals.get("__loader__")) is type(globals()["__loader__"])
