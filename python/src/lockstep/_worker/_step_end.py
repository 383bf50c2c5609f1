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

# The private functions and classes that serve pools, as module:name. loky is joblib's.
POOLS = re.compile(r"(concurrent\.futures|multiprocessing|(.*\.)?loky)\..*:(_|worker$)")
EXECUTORS = {"ThreadPoolExecutor", "ProcessPoolExecutor"}  # Any other may be a client of something that is not the step's.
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
        running = {thread: function for thread in threading.enumerate() if (function := _function_of(thread))}
        threads = [thread for thread, function in running.items() if not POOLS.match(function)]
        for thread in threads:
            if not thread.daemon:
                _fail(f"the thread {thread.name!r} is still running", "join it")
        _stop_pools({thread: function for thread, function in running.items() if POOLS.match(function)})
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


def _function_of(thread: threading.Thread) -> str:
    """Returns the full name of what a thread runs, or nothing if that has returned or is in C."""
    if thread is threading.current_thread() or isinstance(thread, threading._DummyThread):
        return ""
    if (code := vars(thread).get("_target", False)) is False:
        return ""
    code = code or type(thread)
    return f"{getattr(code, '__module__', '')}:{getattr(code, '__name__', '')}"


def _stop_pools(threads: dict[threading.Thread, str]) -> None:
    """Python's own hook for this is not used: it raises if an executor is just ending by itself."""
    objects = gc.get_objects() if threads else []
    if any(map(_is_at_work, objects)):
        _fail("a pool or an executor still has a task", "wait for its result")
    executor = getattr(sys.modules.get("concurrent.futures"), "Executor", ())
    for value in objects:
        if issubclass(type(value), executor) and any(kind.__name__ in EXECUTORS for kind in type(value).__mro__):
            value.shutdown()
    for thread in threads:
        if not thread.daemon:  # Also that of an executor that nothing refers to any more.
            thread.join()
    if util := sys.modules.get("multiprocessing.util"):
        util._run_finalizers(1)  # Those of pools. A manager's comes last, since the other processes may need it.
        for thread, function in threads.items():
            if function.endswith(":_handle_results"):  # If it was the last to hold its pool, it is running that finalizer.
                thread.join()
        for process in sys.modules["multiprocessing"].active_children():
            if "Manager-" not in process.name and (not process.daemon or process._popen.method == "fork"):
                _fail(f"the process {process.name!r} is still running", "join it")
        util._run_finalizers(0)


def _is_at_work(value: Any) -> bool:
    kind = type(value)
    if kind.__name__ == "_WorkItem" and POOLS.match(f"{kind.__module__}:_WorkItem"):
        return not value.future.done()
    pools = getattr(sys.modules.get("multiprocessing.pool"), "Pool", ())
    return issubclass(kind, pools) and bool(vars(value).get("_cache")) and value._state != "TERMINATE"


def _flush_files() -> None:
    for value in gc.get_objects():
        if issubclass(type(value), (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)):
            with contextlib.suppress(ValueError, BrokenPipeError):  # It is closed.
                value.flush()
