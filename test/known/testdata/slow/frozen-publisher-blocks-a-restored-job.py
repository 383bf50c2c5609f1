"""P18, P33.
A coordinator is frozen as it begins to publish, and its location is restored from a backup of some rounds before. It wakes, and makes the files of the
restored rounds visible, though the log there has no commit. It fails, and says to run the same command again. That is refused for good: "part-... is not of this job".
In the control the frozen run is killed instead of woken, and the resume is exact.
Cause: Owner.Publish (internal/location/publish.go) moves files by name, which a restore gives back. The next command calls a visible file foreign
even though a saved round of its own log names it. 08eb69c1 is stuck too, on a gap in its log.
"""
from case import *
from _rounds import Job
import signal

write(TMP / "big/0.parquet", "SELECT i AS id, i % 1000 AS k, md5(i::VARCHAR) AS t FROM range(200000) t(i)", ", ROW_GROUP_SIZE 2048")
write(TMP / "small/0.parquet", "SELECT i AS k, i * 2 AS v FROM range(1000) t(i)")
WANT = f"FROM '{TMP}/big/0.parquet' a JOIN '{TMP}/small/0.parquet' b USING (k)"
command = lambda out: ["join", "--left", TMP / "big", "--right", TMP / "small", "--on", "k", "--out", out, "--workers", 2, "--memory", "256MiB", "--rounds", 40, "--no-namespaces"]


def trial(name, wakes):
    out, backup = TMP / name, TMP / f"{name}-backup"
    (job := Job(*command(out), name=name)).until("saved")
    pids = [*descendants(job.process.pid, "coordinator"), job.process.pid, *descendants(job.process.pid, "worker")]
    send = lambda what: subprocess.run(["kill", f"-{what}", *map(str, pids)], capture_output=True)
    job.until("saved", 25)
    send("STOP"), time.sleep(.1), subprocess.run(["cp", "-a", out, backup]), send("CONT")
    end = time.time() + 30
    while time.time() < end and not any(file.endswith(".parquet") for file in os.listdir(out)):
        pass
    os.kill(pids[0], signal.SIGSTOP), send("STOP"), time.sleep(.1)
    shutil.rmtree(out), subprocess.run(["cp", "-a", backup, out])
    send("CONT" if wakes else "KILL"), job.wait(30)
    visible, again = len(list(out.glob("*.parquet"))), lockstep(*command(out))
    return (again.returncode or not holds(out, WANT)) and f"{visible} files were visible, and the same command has status {again.returncode}: {again.said}"


if control := trial("control", False):
    cannot(control)
for n in range(6):
    if wrong := trial(f"out{n}", True):
        bug(wrong)
held()
