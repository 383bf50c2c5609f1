"""The life of a step's process: it imports the program, calls `step` once, and ends."""

import importlib
import inspect
import json
import os
import sys
import traceback
from collections.abc import Callable
from typing import Any

from lockstep._worker._connection import Message, Part, Worker
from lockstep._worker._round import Round
from lockstep._worker._step_end import Ending
from lockstep._worker._turns import Turns

OLDEST_PYARROW = 22  # An older one writes times of day as if they were in UTC.


def run(worker: Worker, descriptor: int, start: Message, program: str) -> None:
    """Returns once the worker knows the result. After a mistake, the worker ends the process instead."""
    turns = Turns(worker, descriptor)
    try:
        step = getattr(importlib.import_module(program), "step", None)
        if not callable(step):
            raise _Refusal("it has no function step(r)")
        if old := _old_pyarrow():
            raise old
        more, verdict = False, list[Part]()
        if start.name == "rewrite_files":
            from lockstep._worker import _rewrite

            verdict.append([_rewrite.rewrite(worker, start.number, start.parts).encode()])
        else:
            r = Round(turns, args=str(start.parts[1], "utf-8", "surrogateescape"), **json.loads(bytes(start.parts[0])))
            ending = Ending(r)
            more = _call(step, r)
            turns.close()
            if r._keys:
                r._keys.check()
            del r, step
            ending.finish()
        if old := _old_pyarrow():
            raise old
        turns.keep()
        turns.check()
        worker.call("stepped", more, verdict)
    except BaseException as error:
        turns.keep()
        if refusal := error if isinstance(error, _Refusal) else _old_pyarrow():
            worker.fail("refused", str(refusal))
        # The frames of this file say nothing to the program's author.
        frames = error.__traceback__
        while frames and frames.tb_frame.f_globals is globals():
            frames = frames.tb_next
        worker.fail("raised", "".join(traceback.format_exception(error.with_traceback(frames))).strip())


class _Refusal(Exception):
    pass


def _call(step: Callable[[Round], Any], r: Round) -> bool:
    pid, more = os.getpid(), step(r)
    if os.getpid() != pid:  # A child of os.fork has returned from it too.
        os._exit(0)
    if inspect.isawaitable(more) or inspect.isgenerator(more) or inspect.isasyncgen(more):
        raise _Refusal("step(r) must be a plain function, not `async def` and with no `yield`")
    return bool(more)


def _old_pyarrow() -> _Refusal | None:
    version = str(getattr(sys.modules.get("pyarrow"), "__version__", ""))
    if (major := version.partition(".")[0]).isdigit() and int(major) < OLDEST_PYARROW:
        return _Refusal(f"{sys.executable} has pyarrow {version}: install pyarrow {OLDEST_PYARROW} or later")
    return None
