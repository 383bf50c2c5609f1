"""The threads and processes that outlive a step.

Those that Python waits for at its exit, the ones that are no daemons, are never dropped without a word. Unless its code
shows that one only ticks (_ticks.py), it may have work left: if the wait for it ends, it is named to the worker, which
lets the job neither end nor go on without it (internal/python/leftover.go).

Daemons and bare forks are ended with the job, as at Python's exit. They get some time if they can reach the Round.
"""

import gc
import itertools
import os
import select
import signal
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Mapping, Sequence
from types import FrameType
from typing import Any, TypeAlias

from lockstep._queues import Queues
from lockstep._reach import WRITES, leads_to_a_write, travels
from lockstep._ticks import only_ticks
from lockstep._turns import Turns

FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5  # seconds
# Most daemons never end, so waiting for one is mostly time lost, above all if it names no write.
FOR_A_DAEMON, FOR_A_WRITER = 5, 60  # seconds
# A thread may wait for the rows that it is writing, but may also be stuck. After so many hang timeouts the worker decides.
TIMEOUTS_FOR_A_FILE = 3
# Less of a core than this is not computing, as in internal/python/hang.go.
IDLE_SHARE = 1 / 500
EXECUTOR = "concurrent.futures.thread", "_worker"

Stacks: TypeAlias = Mapping[threading.Thread, Sequence[FrameType]]


class _Fork:
    """A process that is about to be forked, and names a write. Its end closes a pipe."""

    name = "a forked process"

    def __init__(self) -> None:
        self._ours, self.theirs = os.pipe()
        weakref.finalize(self, os.close, self._ours)

    def is_alive(self) -> bool:
        ended = select.poll()
        ended.register(self._ours)
        return not ended.poll(0)


class Leftovers:
    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self.queues = Queues()
        self._held: Callable[[], object] = lambda: None
        self._forks: set[_Fork] = set()
        self._forking = threading.local()
        self._left_to_run = weakref.WeakSet[Any]()
        os.register_at_fork(before=self._before_fork, after_in_parent=self._after_fork)

    def watch(self, r: object) -> None:
        self._held = weakref.ref(r)

    def is_held(self) -> bool:
        return self._held() is not None

    def end_round(self, goes_on: bool, job_ends: bool, hang_timeout: float) -> list[str]:
        """Waits for those that are at work, and ends the round.

        A step that goes on may have started a thread for the next, so it waits only for a while, and for each only once.
        But rank 0's step decides whether the job goes on, so this returns two names, or empty strings: of one that keeps
        the job from ending now, and of one that a next round cannot do without. What Queues.end returns follows them.
        """
        if not goes_on:
            self._left_to_run.clear()
        began = computed = time.monotonic()
        pause, cpu, was_calm, told = FIRST_PAUSE, 0.0, False, False
        while True:
            self._await_files(began, hang_timeout)
            stacks = _stacks()
            asleep = [thread for thread, stack in stacks.items() if _awaits_another_thread(stack)]
            working = {thread: stack for thread, stack in stacks.items() if thread not in asleep and not _is_idle(thread, stack)}
            lasting = [thread for thread in working if _is_joined_at_exit(thread, stacks[thread])] + _lasting_processes()
            parked = [thread for thread in asleep if _is_joined_at_exit(thread, stacks[thread])]
            deadlines = self._deadlines(working, lasting, began, goes_on, hang_timeout)
            # With nobody at work and no signal to come, only a next step can wake them.
            can_be_woken = any(map(_can_wake_another, working.values())) or _expects_a_signal()
            if_it_ends = lasting + parked if can_be_woken else lasting
            # One that stops when the main thread ends may still be writing, as it is on the other ranks.
            if job_ends and if_it_ends and time.monotonic() > max(began, self._turns.called) + hang_timeout / 4:
                _end_main_thread()
            if not goes_on:
                deadlines |= dict.fromkeys(if_it_ends, max(computed, self._turns.called) + hang_timeout)
            awaited = [t for t in deadlines if t not in self._left_to_run and time.monotonic() < deadlines[t]]
            # It takes two looks: a thread that has just been given a task looks idle until it runs.
            if not awaited and (was_calm or not stacks) and self._turns.end():
                self._left_to_run = weakref.WeakSet(deadlines)
                if_it_goes_on = lasting + [t for t in parked if not _is_between_tasks(stacks[t])]
                names = [min((ascii(t.name) for t in left), default="") for left in (if_it_ends, if_it_goes_on)]
                served = [f.f_locals.get("self") for t in parked for f in stacks[t] if _place(f) == ("queue", "get")]
                return names + self.queues.end(served, bool(lasting))
            was_calm = not awaited
            if awaited and not told and time.monotonic() - began > hang_timeout:
                print(f"the step has returned, and its round still waits for {awaited[0].name}", file=sys.stderr)
                told = True
            time.sleep(pause)
            if abs((now := self._turns.say_waiting()) - cpu) > IDLE_SHARE * hang_timeout:
                cpu, computed = now, time.monotonic()
            if pause < LONGEST_PAUSE <= 2 * pause:
                gc.collect()  # A cycle may be all that holds the Round.
            pause = min(2 * pause, LONGEST_PAUSE)

    def _await_files(self, began: float, hang_timeout: float) -> None:
        pause = FIRST_PAUSE
        while self._turns.is_writing:
            if time.monotonic() - max(began, self._turns.called) < TIMEOUTS_FOR_A_FILE * hang_timeout:
                self._turns.say_waiting()
            time.sleep(pause)
            pause = min(2 * pause, LONGEST_PAUSE)

    def _deadlines(self, working: Stacks, lasting: list[Any], began: float, goes_on: bool, timeout: float) -> dict[Any, float]:
        """Returns those that are waited for, and until when. A call begins that time anew, but nobody loads the last save."""
        called, wrote = max(began, self._turns.called), max(began, self._turns.wrote)
        self._forks -= {fork for fork in list(self._forks) if not fork.is_alive()}
        deadlines = dict.fromkeys(lasting, called + timeout / 2)
        writers: list[Any] = list(self._forks)
        if (r := self._held()) is not None:
            for thread, stack in working.items():
                # One that runs none of the job's code is a library's, or a pool's that has no task.
                if thread.daemon and any(map(_is_the_job_s, stack)):
                    deadlines[thread] = (called if goes_on else wrote) + min(timeout / 2, FOR_A_DAEMON)
                if thread in self._left_to_run or leads_to_a_write(stack, r, WRITES if goes_on else ["write"]):
                    writers.append(thread)
        return deadlines | {t: max(deadlines.get(t, 0), called + min(timeout, FOR_A_WRITER)) for t in writers}

    def _before_fork(self) -> None:
        """Looks at the code that forks, since the child's stack cannot be seen from here."""
        r = self._held()
        self._forking.fork = _Fork() if r is not None and leads_to_a_write([sys._getframe(1)], r) else None

    def _after_fork(self) -> None:
        if fork := self._forking.fork:
            os.close(fork.theirs)
            self._forks.add(fork)


def _end_main_thread() -> None:
    """Wakes those that watch `main_thread()`, as `threading._shutdown` does before it joins threads without a limit."""
    main: Any = threading.main_thread()
    if lock := getattr(main, "_tstate_lock", None):  # Up to Python 3.12
        main._is_stopped, main._tstate_lock = True, None
        lock.release()
    elif handle := getattr(main, "_os_thread_handle", None) or getattr(main, "_handle", None):
        handle._set_done()


def _stacks() -> Stacks:
    tops = sys._current_frames()
    del tops[threading.get_ident()]  # This frame would hold itself.
    others = {thread: tops.get(thread.ident or 0) for thread in threading.enumerate() if thread is not threading.current_thread()}
    return {thread: [frame for frame, _ in traceback.walk_stack(top)] if top else [] for thread, top in others.items()}


def _is_joined_at_exit(thread: threading.Thread, stack: Sequence[FrameType]) -> bool:
    """An executor's thread is a daemon if a daemon gave it its first task, and is waited for all the same."""
    return not thread.daemon or _manages_processes(thread) or EXECUTOR in map(_place, stack)


def _lasting_processes() -> list[Any]:
    """Returns those that multiprocessing waits for at the exit, without the executors' and managers', which it stops first."""
    children: list[Any] = getattr(sys.modules.get("multiprocessing"), "active_children", list)()
    if not children:
        return []
    stopped = [
        p for thread in threading.enumerate() if _manages_processes(thread) for p in vars(thread)["processes"].copy().values()
    ]
    for finalizer in vars(sys.modules["multiprocessing.util"])["_finalizer_registry"].copy().values():
        stopped += finalizer._args or ()
    return [process for process in children if not process.daemon and id(process) not in map(id, stopped)]


def _manages_processes(thread: threading.Thread) -> bool:
    return hasattr(thread, "pending_work_items") and hasattr(thread, "processes")


def _is_idle(thread: threading.Thread, stack: Sequence[FrameType]) -> bool:
    if not stack:  # It is starting or ending, or stands for a thread that Python did not start.
        return thread.daemon
    # The threads of an executor last for as long as it does, also while it has no task.
    if _place(stack[0]) == EXECUTOR:
        return bool(stack[0].f_locals["work_queue"].empty()) and not _is_runnable(thread)
    if _manages_processes(thread):  # It also runs their futures' callbacks.
        waits = any(frame.f_code.co_name == "wait_result_broken_or_wakeup" for frame in stack)
        return waits and not vars(thread)["pending_work_items"]
    return only_ticks(stack)


def _is_runnable(thread: threading.Thread) -> bool:
    """Since Python 3.13 a queue hands a task straight to a waiting thread, which on a busy machine may not run for long."""
    try:
        with open(f"/proc/self/task/{thread.native_id}/stat", "rb") as stat:
            return stat.read().rpartition(b") ")[2].startswith(b"R")
    except OSError:
        return False


def _is_between_tasks(stack: Sequence[FrameType]) -> bool:
    """One that waits in a queue's `put` or `join` has work left."""
    return _waits_without_limit(stack) and ("queue", "get") in map(_place, stack)


def _can_wake_another(stack: Sequence[FrameType]) -> bool:
    """A library's thread may call the job's code at any time, unless it has to be given a task first."""
    return any(map(_is_the_job_s, stack)) or not _is_between_tasks(stack)


def _expects_a_signal() -> bool:
    """A handler for a request to stop is only a precaution, and so is one for an alarm that is not set."""
    others = signal.valid_signals() - {signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, signal.SIGALRM}
    # A handler is a function, a class or an object that can be called, perhaps inside partials and decorators.
    handlers: list[Any] = list(filter(callable, map(signal.getsignal, others)))
    most = 256  # The list grows, and a wrapper may lead back to itself.
    for handler in itertools.islice(handlers, most):
        handlers += filter(callable, (getattr(handler, "func", None), getattr(handler, "__wrapped__", None)))
    functions = [f for h in handlers for f in (h, type(h).__call__)]
    functions += [getattr(h, "__init__", None) for h in handlers if isinstance(h, type)]
    modules = [getattr(f, "__globals__", {}) for f in functions]
    awaits_an_alarm = callable(signal.getsignal(signal.SIGALRM)) and signal.getitimer(signal.ITIMER_REAL)[0] > 0
    # A queue's `put` takes a handler's two arguments, so a program may give it as it is.
    return awaits_an_alarm or any(travels(module) or module.get("__name__") == "queue" for module in modules)


def _awaits_another_thread(stack: Sequence[FrameType]) -> bool:
    """Reports whether the job's own code waits for a queue or an event without a limit, and has not been woken."""
    callers = (frame for frame in stack if _place(frame)[0] not in ("threading", "queue"))
    return _waits_without_limit(stack) and any(map(_is_the_job_s, itertools.islice(callers, 1)))


def _waits_without_limit(stack: Sequence[FrameType]) -> bool:
    if not stack or _place(stack[0]) != ("threading", "wait"):
        return False
    known = stack[0].f_locals
    return known["timeout"] is None and known.get("waiter") in getattr(known["self"], "_waiters", ())


def _place(frame: FrameType) -> tuple[str | None, str]:
    return frame.f_globals.get("__name__"), frame.f_code.co_name


def _is_the_job_s(frame: FrameType) -> bool:
    return travels(frame.f_globals)
