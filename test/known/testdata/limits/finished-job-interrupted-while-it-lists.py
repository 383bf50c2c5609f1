"""The command of a finished job is run again, and is interrupted while its inputs are slow to be listed.
Without the listing it cannot tell that the output is this job's. So it says that, exits with 1, and leaves the output alone.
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
assert again.wait(60) == 1
assert "cannot tell whether" in (said := again.stdout.read()), said
assert holds(TMP / "out", query)
