"""The store denies every request from the moment that _SUCCESS appears.
The command should exit with 0, since the output is committed. It exits with 1: it can neither see that _SUCCESS is there, nor read it back.
"""
import threading

from _proxy import Proxy, error
from _tables import *

bucket = start_s3()
flags, _ = tables()
landed = threading.Event()


def after_success(request):
    if landed.is_set():
        return error(403, "AccessDenied")
    if request.command == "POST" and request.key == "out/_SUCCESS" and "uploadId" in request.query:
        reply = request.forward()
        landed.set()
        return reply


Proxy(after_success)
done = lockstep("join", *flags, "--out", "s3://test/out")
if not (bucket / "out/_SUCCESS").exists():
    cannot(f"the job did not finish: {done.said}")
if done.returncode != 0:
    assert "cannot tell whether" in done.stderr, done.said
    bug(f"status {done.returncode} over a committed output")
held()
