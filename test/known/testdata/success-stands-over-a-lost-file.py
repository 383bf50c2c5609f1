"""A published file is lost just before _SUCCESS appears, and from then on the store denies every request.
No _SUCCESS should stand over the gap. It stays, since the coordinator can neither see the gap nor withdraw the mark. `status` names the file, and --overwrite runs the job again.
"""
import threading

from _proxy import Proxy, error
from _tables import *

out = start_s3() / "out"
flags, query = tables(rows=3000)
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


proxy = Proxy(lose_a_file)
done = lockstep("join", *flags, "--out", "s3://test/out")
if not lost:
    cannot(f"the job did not publish: {done.said}")
if not (out / "_SUCCESS").exists():
    held()
assert done.returncode != 0, done.said
proxy.hook = lambda request: None
status = lockstep("status", "--out", "s3://test/out")
assert "failed" in status.said and lost[0] in status.said, status.said
must(lockstep("join", *flags, "--out", "s3://test/out", "--overwrite"))
assert holds(out, query)
bug(f"_SUCCESS stood, though {lost[0]} was lost")
