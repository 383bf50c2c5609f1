"""What becomes of a step's threads and processes when it returns.

One that can still reach the Round, or that Python would wait for at its exit, may have work left, and fails the job.
Pools with no task are shut down. All others end with the process.
"""

import atexit
import contextlib
import gc
import io
import os
import re
import select
import sys
import threading
import time
import weakref
from typing import Any, NoReturn

# The modules of the threads that serve pools. loky is joblib's.
POOLS = re.compile(r"concurrent\.futures\.|multiprocessing\.|(.*\.)?loky\.")
# A thread that has handed over its result, or a process that was told to stop, needs a moment to let go.
LOOKS, PAUSE = 20, 0.01  # seconds


class Ending:
    def __init__(self, r: object) -> None:
        self._round = weakref.ref(r)
        # A process that is forked from now on has the Round, and holds this pipe open until it ends or calls exec.
        self._no_forks, self._inherited = os.pipe()

    def finish(self) -> None:
        """Raises, or does what Python does at its exit. The caller no longer holds the Round or the program."""
        # The threads are looked at before the pools stop, which could make one of them end with its work undone.
        was_held = self._round() is not None
        threads = list(filter(_is_the_step_s_to_end, threading.enumerate()))
        for thread in threads:
            if not thread.daemon:
                _fail(f"the thread {thread.name!r} is still running", "join it")
        _stop_pools()
        os.close(self._inherited)
        forks = select.poll()
        forks.register(self._no_forks)
        if not forks.poll(1000 * LOOKS * PAUSE):
            _fail("a process that it forked can still reach r", "wait for it")
        has_threads = threads or len(sys._current_frames()) > 1  # That counts those which `threading` did not start too.
        if was_held and has_threads and (self._can_be_reached() or not all(t.is_alive() for t in threads)):
            _fail(f"one of the threads {[t.name for t in threads]} can still reach r", "join it")
        atexit._run_exitfuncs()
        _flush_files()

    def _can_be_reached(self) -> bool:
        """Has the garbage collector say whether anything but the program's own modules leads to the Round.

        A thread with one of the program's functions could import any of its modules, so each of them is given the Round.
        """
        gc.collect()
        if self._round() is None:
            return False
        _flush_files()  # The collector closes a file's layers in any order.
        travelled = type(globals()["__loader__"])
        for name in [name for name, module in sys.modules.copy().items() if _loader_of(module) is travelled]:
            if name.partition(".")[0] != "lockstep":
                vars(sys.modules.pop(name))["__round__"] = self._round()
        for _ in range(LOOKS):
            gc.collect()
            if self._round() is None:
                return False
            time.sleep(PAUSE)
        return True


def _loader_of(module: object) -> type:
    """Does not ask the module, which would make a lazy one load."""
    with contextlib.suppress(AttributeError):
        return type(object.__getattribute__(module, "__loader__"))
    return type(None)


def _fail(what: str, advice: str) -> NoReturn:
    raise RuntimeError(f"the step has returned, but {what}: {advice} before the step returns")


def _is_the_step_s_to_end(thread: threading.Thread) -> bool:
    if thread is threading.current_thread() or isinstance(thread, threading._DummyThread):  # That stands for a thread in C.
        return False
    try:
        code = vars(thread)["_target"] or type(thread)
    except KeyError:  # Its function has returned.
        return False
    # A thread that calls a pool's public method, such as `map`, is the step's.
    is_private = re.match("_|worker$", str(getattr(code, "__name__", "")))
    return not (is_private and POOLS.match(str(getattr(code, "__module__", ""))))


def _stop_pools() -> None:
    if threading.active_count() > 1 and any(map(_is_at_work, gc.get_objects())):
        _fail("a pool or an executor still has a task", "wait for its result")
    for stop in reversed(vars(threading)["_threading_atexits"]):  # Each stops one kind of executor.
        for _ in range(LOOKS):
            with contextlib.suppress(OSError):  # It has tried to wake one that was just closing its pipe.
                stop()
                break
    vars(threading)["_shutdown"]()
    if util := sys.modules.get("multiprocessing.util"):
        util._run_finalizers(1)  # Those of pools. A manager's comes last, since the other processes may need it.
        for process in sys.modules["multiprocessing"].active_children():
            if "Manager-" not in process.name and (not process.daemon or process._popen.method == "fork"):
                _fail(f"the process {process.name!r} is still running", "join it")
        util._run_finalizers(0)


def _is_at_work(value: Any) -> bool:
    kind = type(value)
    if kind.__name__ == "_WorkItem" and POOLS.match(kind.__module__):
        return not value.future.done()
    pools = getattr(sys.modules.get("multiprocessing.pool"), "Pool", ())
    return issubclass(kind, pools) and bool(vars(value).get("_cache")) and value._state != "TERMINATE"


def _flush_files() -> None:
    for value in gc.get_objects():
        if issubclass(type(value), (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)):
            with contextlib.suppress(ValueError, BrokenPipeError):  # It is closed.
                value.flush()
