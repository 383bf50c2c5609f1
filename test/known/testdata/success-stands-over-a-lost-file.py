"""A published file is lost just before _SUCCESS appears, and from then on the store denies every request.
_SUCCESS should stand only over the whole result. It stays: the coordinator can neither see the gap nor withdraw the mark.
"""
import threading

from _proxy import Proxy, error
from _tables import *

out = start_s3() / "out"
flags, _ = tables(rows=3000)
landed, lost = threading.Event(), []


def lose_a_file(request):
    if landed.is_set():
        return error(403, "AccessDenied")
    if request.command == "POST" and request.key == "out/_SUCCESS" and "uploadId" in request.query:
        for name in parquet_files(out)[:1]:
            (out / name).unlink()
            lost.append(name)
        reply = request.forward()
        landed.set()
        return reply


Proxy(lose_a_file)
done = lockstep("join", *flags, "--out", "s3://test/out")
if not lost:
    cannot(f"the job did not publish: {done.said}")
bug(f"_SUCCESS stands without {lost[0]}") if (out / "_SUCCESS").exists() else held()
