"""The process that forks one for each step, and ends all that the step has started. It never imports the program."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import pickle
import resource
import select
import signal
from typing import NoReturn

from lockstep._worker import _step
from lockstep._worker._connection import Worker
from lockstep._worker._preload import Preload, Settings, leading_imports
from lockstep._worker._stray_processes import Mark
from lockstep._worker._used import Record

PR_SET_NAME, PR_GET_NAME, PR_SET_CHILD_SUBREAPER = 15, 16, 36
CHILDREN = "/proc/thread-self/children"
# Under this name its memory is not counted, since the step's includes it: proc.Lender in internal/proc.
LENDER = b"lockstep-lender"
FAREWELL = 16 << 20  # bytes, several times the largest environment. Only those in use take memory.


def serve(descriptor: int, lifeline: int, program: str, source: bytes, own_modules: set[str], record: Record) -> NoReturn:
    """Runs a step whenever the worker says so, until the worker ends this process."""
    worker, preload, prctl = Worker(descriptor), Preload(), ctypes.CDLL(None).prctl
    # A process whose parent ends becomes a child of this one. Lambda forbids that, and not every kernel lists children.
    adopts = prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)) == 0 and os.path.exists(CHILDREN)
    mark = Mark()
    if not adopts:
        mark.kill_all()  # The worker may have ended an earlier Python in the middle of a step.
    prctl(PR_GET_NAME, name := ctypes.create_string_buffer(16))
    with contextlib.suppress(Exception):  # The step meets the same mistake, and reports it.
        preload.load(dict.fromkeys(leading_imports(source, own_modules), Settings.now()))
    while True:
        # A step that has ended in order leaves here what it has imported.
        with mmap.mmap(-1, FAREWELL) as farewell:
            if (pid := os.fork()) == 0:  # It is ready by the time that the last round has been saved.
                try:
                    os.setpgid(0, 0)
                    _tie_group_to(lifeline)
                    mark.take()
                    preload.begin_step()
                    _step.run(worker, descriptor, worker.receive(), program)
                    record.note_mapped()
                    farewell.write(pickle.dumps(preload.used()))
                finally:
                    os._exit(0)
            prctl(PR_SET_NAME, LENDER)
            while (ended := os.wait())[0] != pid:
                pass
            prctl(PR_SET_NAME, name)
            _kill_the_rest(pid)
            if not adopts:
                mark.kill_all()
            if not farewell[0]:
                _end_likewise(ended[1])
            _tie_group_to(lifeline)
            worker.send("ended", 0, [[record.take()]])
            preload.load(pickle.loads(farewell))


def _tie_group_to(lifeline: int) -> None:
    """Makes this the process group that the kernel kills when the worker ends (_start.py).

    During a step that is the step's, so that the parent is left to kill those that are outside it.
    """
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
    if select.select([lifeline], [], [], 0)[0]:
        os._exit(1)


def _kill_the_rest(group: int) -> None:
    with contextlib.suppress(OSError):  # It is empty.
        os.killpg(group, signal.SIGKILL)
    with contextlib.suppress(OSError):  # The kernel lists no children, or one is another user's.
        while children := _children():
            for child in children:
                os.kill(child, signal.SIGKILL)
            for child in children:
                os.waitpid(child, 0)


def _children() -> list[int]:
    with open(CHILDREN) as listed:
        return [int(child) for child in listed.read().split()]


def _end_likewise(status: int) -> NoReturn:
    """Tells the worker how a step died. A message could land in the middle of one of the step's."""
    if os.WIFSIGNALED(status):
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(OSError):  # SIGKILL has no handler.
            signal.signal(os.WTERMSIG(status), signal.SIG_DFL)
        signal.raise_signal(os.WTERMSIG(status))
    os._exit(os.WEXITSTATUS(status))
