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


def free_ports():
    for _ in range(50):
        first = 20000 + 10 * secrets.randbelow(900)
        try:
            for port in range(first, first + 10):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            pass
    cannot("no free ports")


def start(*args):
    process = subprocess.Popen([BIN, *map(str, args)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(process.kill)
    return process


def submit(out, rounds, port, *flags):
    process = start("run", TMP / "src/p.py", "--args", rounds, "--out", out, "--workers", 2, "--memory", "1GiB", "--hosts", host,
                    "--rendezvous", rendezvous, "--advertise", "127.0.0.1", "--first-port", port, *flags)
    for _ in range(1200):
        if any(out.glob("_lockstep/*/log/00000003.json")):
            return process
        time.sleep(0.05)
    cannot("the job did not begin")


def send(sig, submitter):
    for pid in [submitter.pid, *descendants(submitter.pid, "coordinator")]:
        try:
            os.kill(pid, sig)
        except ProcessLookupError:
            pass
    submitter.wait(60)


def ended(process, seconds):
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        return None
