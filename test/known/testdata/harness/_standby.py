"""A lab host, a rendezvous and a slow program, for scripts about standbys."""
from case import *
import secrets, signal

(TMP / "src").mkdir()
(TMP / "src/p.py").write_text("""# lockstep-input:
import time, pyarrow as pa
def step(r):
    time.sleep(0.4)
    r.write(pa.table({"a": [10 * r.number + r.rank]}))
    return r.number < int(r.args)
""")
WANT = "SELECT 10 * n + r FROM range(1, 7) a(n), range(2) b(r)"
os.environ.update(LOCKSTEP_SECRET=secrets.token_hex(32), LOCKSTEP_PYTHON=sys.executable)
host = serve(BIN, "lab-host", "--no-namespaces", "--listen", "ADDRESS", "--memory", "1GiB")
rendezvous = serve(BIN, "rendezvous", "--listen", "ADDRESS")


def start(*args):
    process = subprocess.Popen([BIN, *map(str, args)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(process.kill)
    return process


def ended(process, seconds):
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        return None
