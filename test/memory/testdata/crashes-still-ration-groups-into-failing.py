"""A GROUP BY has three groups with strings of megabytes, and fits its workers. It must also finish after crashes, which have it planned for less memory."""
from case import *
from _rounds import Job
import signal

write(TMP / "t.parquet", "SELECT i AS id, i % 3 AS g, if(i % 60000 = 7, repeat(md5(i::VARCHAR), 120000), md5(i::VARCHAR)) AS s FROM range(300000) t(i)", ", ROW_GROUP_SIZE 20480")
QUERY = "SELECT g, min(s) FILTER (WHERE length(s) > 99) AS a, max(s) FILTER (WHERE length(s) > 100) AS b FROM t GROUP BY g"
JOB, RIGHT = ["sql", QUERY, "--table", f"t={TMP}/t.parquet", "--workers", 2, "--memory", "256MiB"], f"WITH t AS (FROM '{TMP}/t.parquet') {QUERY}"
if (control := lockstep(*JOB, "--out", TMP / "control")).returncode or not holds(TMP / "control", RIGHT):
    cannot(control.said)
for n, crashes in enumerate([1, 1, 2, 2, 2]):
    job, seen = Job(*JOB, "--out", out := TMP / f"out{n}", name=f"job{n}"), 0

    def until(kind, count):
        end = time.time() + 10
        while len(job.events(kind)) < count and job.process.poll() is None and time.time() < end:
            time.sleep(.005)

    for crash in range(crashes):
        until("began", seen + 2)
        for pid in descendants(job.process.pid, "worker")[-1:]:
            subprocess.run(["kill", "-ABRT", str(pid)], capture_output=True)
        until("evicted", crash + 1)
        seen = len(job.events("began")) + 1
    if job.wait(60) != 0:
        again = lockstep(*JOB, "--out", out)
        bug(f"after {len(job.events('evicted'))} crashes: {job.said()[-220:]}. The same command again has status {again.returncode}: {again.said[-110:]}")
    if not holds(out, RIGHT):
        bug("the output is wrong")
    print("exact after", len(job.events("evicted")), "crashes")
held()
