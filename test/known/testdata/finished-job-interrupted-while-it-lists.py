"""The command of a finished job is run again, and is interrupted while its inputs are slow to be listed.
It should exit with 0, since the output is committed. It exits with 1: without the listing it cannot tell that the output is this job's.
"""
import threading

from _proxy import Proxy
from _tables import *

bucket = start_s3()
_, query = tables(bucket)
join = ["join", "--left", "s3://test/left", "--right", "s3://test/right", "--on", "k", "--workers", 2, "--memory", "256MiB", "--out", TMP / "out"]
must(lockstep(*join))
listing = threading.Event()
Proxy(lambda request: listing.set() or time.sleep(30))
again = start(*join)
if not listing.wait(60):
    cannot("the inputs were not listed")
again.send_signal(signal.SIGINT)
status = again.wait(60)
assert holds(TMP / "out", query)
if status != 0:
    said = again.stdout.read()
    assert status == 1 and "cannot tell whether" in said, said
    bug("status 1 over a committed output")
held()
