"""`verify --workers` is killed once it has written to the output's location. Then it is run again to its end, and so is the join.
Nothing of the first check should be left. Its `_verify-*` folder stays for good: nothing can tell that it is not still running.
"""
import threading

from _proxy import Proxy
from _tables import *

bucket = start_s3()
flags = [*tables()[0], "--out", "s3://test/out"]
must(lockstep("join", *flags))
written, killed = threading.Event(), threading.Event()


def hold_the_check(request):
    if request.command == "PUT" and "/_verify-" in request.key and not killed.is_set():
        reply = request.forward()
        written.set()
        killed.wait(120)
        return reply


Proxy(hold_the_check)
check = start("verify", *flags)
if not written.wait(120):
    cannot("the check wrote nothing")
check.kill()
check.wait()
killed.set()
must(lockstep("verify", *flags))
must(lockstep("join", *flags))
left = [file for file in bucket.glob("out/_verify-*/**/*") if file.is_file()]
bug(f"{len(left)} files of the killed check are left") if left else held()
