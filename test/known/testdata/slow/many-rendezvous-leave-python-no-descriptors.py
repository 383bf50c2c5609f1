"""A Python job on the largest full mesh has nine rendezvous, and loses a worker. It should redo the round. Instead no worker has the descriptors to start Python again.
8 workers with 32 descriptors stand for 1,000 with 1,024. It shows in most runs.
"""
import secrets
from case import *

overlay = {}
for file, limit in ("internal/lab/sandbox.go", "descriptors = "), ("internal/net/descriptors/descriptors.go", "PerWorker = "):
    overlay[os.path.abspath(file)] = str(copy := TMP / Path(file).name)
    copy.write_text(Path(file).read_text().replace(limit + "1024", limit + "32"))
(TMP / "overlay").write_text(json.dumps({"Replace": overlay}))
small = TMP / "lockstep"
subprocess.run(["go", "build", "-buildvcs=false", "-overlay", TMP / "overlay", "-o", small, "./cmd/lockstep"], env={**os.environ, "CGO_ENABLED": "0"}, check=True)

(TMP / "p.py").write_text("""import os, time
def step(r):
    r.all_to_all([0] * r.ranks)
    if r.number == 2 and r.rank == 0 and not os.path.exists(r.args):
        os.mkdir(r.args)
        time.sleep(3)  # A worker dials all but the first rendezvous a second late.
        os.kill(int(open(f"/proc/{os.getppid()}/stat").read().split()[3]), 9)  # the worker
    r.barrier()
    return r.number < 2
""")
os.environ.update(LOCKSTEP_SECRET=secrets.token_hex(32), LOCKSTEP_PYTHON=sys.executable)
host = serve(small, "lab-host", "--no-namespaces", "--listen", "ADDRESS", "--memory", "256MiB")
rendezvous = ",".join(serve(small, "rendezvous", "--listen", "ADDRESS") for _ in range(9))
done = subprocess.run(["timeout", "-k", "10", "90", small, "run", TMP / "p.py", "--args", TMP / "killed", "--out", TMP / "out", "--workers", "8", "--memory", "256MiB",
                       "--topology", "full", "--hosts", host, "--rendezvous", rendezvous], capture_output=True, text=True)
if "too many open files" in done.stderr:
    bug(f"status {done.returncode}: {done.stderr.splitlines()[-1]}")
if done.returncode:
    cannot(done.stderr[-400:])
held()
