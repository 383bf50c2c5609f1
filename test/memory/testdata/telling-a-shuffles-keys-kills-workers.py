"""A right join shuffles 48 million distinct keys on two workers of 256 MiB, and the match flags of one are lost in the first probe round.
A further round must then tell those buckets the keys again, which may kill no worker.
The flags' owner is frozen and its heir killed as each saves them, as in the fault run right-join-tells-a-shuffles-keys-again.
"""
import base64, re, signal, threading
from _proxy import Proxy
from case import *

ROWS = 48_000_000
objects = start_s3()
write(TMP / "l/a.parquet", f"SELECT i::INTEGER AS k FROM range({ROWS}) t(i)", ", COMPRESSION zstd, PARQUET_VERSION v2")
write(TMP / "r/a.parquet", f"SELECT if(i % 100 = 0, i * 80, {ROWS} + i)::INTEGER AS k, md5(i::VARCHAR) AS v FROM range(600000) t(i)")
RIGHT = f"SELECT k, v FROM '{TMP}/l/a.parquet' RIGHT JOIN '{TMP}/r/a.parquet' r USING (k)"
saves, killing, told, never = [], threading.Lock(), threading.Event(), threading.Event()


def lose_flags(request):
    if request.command != "PUT":
        return
    if "/log/" in request.key and any(b'"tell"' in base64.b64decode(plan) for plan in re.findall(rb'"common":"(.*?)"', request.body)):
        told.set()
    if "/state/0/3." in request.key:
        saves.append(request.key)
        if request.key == saves[0]:
            return
        if killing.acquire(blocking=False):
            events = map(json.loads, (TMP / "events").read_text().split("\n")[:-1])
            frozen = [e["detail"]["pid"] for e in events if e["event"] == "fault"]
            for pid in set(descendants(os.getpid(), "worker")) - set(frozen):
                os.kill(pid, signal.SIGKILL)
    elif "/state/1/3." not in request.key:
        return
    never.wait()


Proxy(lose_flags)
done = lockstep("join", "--left", TMP / "l", "--right", TMP / "r", "--on", "k", "--how", "right", "--plan", "shuffle", "--rounds", 2, "--workers", 2, "--concurrency", 2,
                "--memory", "256MiB", "--link-rate", "600mbit", "--out", "s3://test/out", "--events", TMP / "events",
                *faults({"on": {"event": "sealed", "round": 3, "rank": 1}, "at": "200ms", "do": "freeze", "self": True}))
if kills := done.stderr.count("for using more than 256 MiB"):
    bug(f"{kills} workers were killed for their memory, and the status is {done.returncode}: {done.said[-160:]}")
if not told.is_set():
    cannot(f"no round told keys: {done.said}")
if done.returncode or not holds(objects / "out", RIGHT):
    bug(f"the output is wrong or missing: {done.said}")
held()
