"""P61, and rule 4 of docs/programs.md: a step may plan on half of --memory, which is r.memory.

A Python step holds one array of half of r.memory, which is a quarter of --memory (256 MiB of 1 GiB), and gives it to r.write, to
r.broadcast or to r.deliver. It holds nothing else, so that fits by the rule. For write and deliver, and often for broadcast, three workers are killed for their memory,
and the job fails. At 2 GiB, write fails with 0.4 of r.memory. The control gives the same array to r.save, which was mended for just this.

Cause: r.write builds the whole file in a buffer that grows by doubling (_written in python/src/lockstep/_output.py), and hands it to the
worker as one message, of which that takes its own copy (internal/python/message.go, session.write in output.go). broadcast and deliver
also pass through the worker whole, which copies them again (internal/python/calls.go). Only r.save and r.shuffle go in pieces.
"""
from case import *

steps = program("""# lockstep-input:
import numpy as np, pyarrow as pa

def step(r):
    a = np.random.default_rng(1).random(r.memory // 2 // 8) if r.rank == 0 else None
    if r.args == "broadcast":
        r.broadcast(a)
    elif r.args == "deliver":
        r.deliver({1: a} if r.rank == 0 else {})
    elif r.rank == 0:
        getattr(r, r.args)(pa.table({"a": a}))
""")
results = {call: run(steps, "--args", call, "--memory", "1GiB", out=call, workers=2) for call in ("save", "write", "broadcast", "deliver")}
if results.pop("save").returncode != 0:
    cannot("the control failed")
if failed := [call for call, done in results.items() if done.returncode != 0]:
    bug(f"half of r.memory is too much for {', '.join(failed)}: {results[failed[0]].said[-170:]}")
held()
