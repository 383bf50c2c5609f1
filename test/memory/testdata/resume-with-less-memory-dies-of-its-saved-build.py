"""A join on workers of 4 GiB is interrupted in its probe rounds, and resumed with 256 MiB. It must be planned again, and spill."""
from case import *


def start(*args):
    """Starts the command, which is killed at the end of the case if it still runs."""
    process = subprocess.Popen([BIN, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    atexit.register(process.kill)
    return process


def wait_for(condition, what, seconds=60):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            cannot(f"{what} did not happen")
        time.sleep(0.02)


write(TMP / "l.parquet", "SELECT i AS id, (hash(i) % 3000000)::BIGINT AS k, repeat('y', 200) || i AS s FROM range(4000000) t(i)", ", ROW_GROUP_SIZE 50000")
write(TMP / "r.parquet", "SELECT i * 7919 % 3000000 AS k, repeat('x', 200) || i AS v FROM range(3000000) t(i)", ", ROW_GROUP_SIZE 50000")
JOIN = ["join", "--left", TMP / "l.parquet", "--right", TMP / "r.parquet", "--on", "k", "--workers", 2, "--rounds", 10]
SMALL = ["--memory", "256MiB"]
if (done := lockstep(*JOIN, *SMALL, "--out", TMP / "control")).returncode:
    cannot(done.said)
(events := TMP / "events").touch()
job = start(*JOIN, "--memory", "4GiB", "--out", TMP / "out", "--events", events)
wait_for(lambda: events.read_text().count('"event":"saved"') >= 4, "round 4")
job.terminate()
if job.wait() == 0:
    cannot("the job finished")
done = lockstep(*JOIN, *SMALL, "--out", TMP / "out")
if done.returncode or not holds(TMP / "out", f"FROM '{TMP}/l.parquet' JOIN '{TMP}/r.parquet' USING (k)"):
    bug(done.said)
held()
