"""Four workers compute for 8 s. Then one is killed, and another coordinator takes over and keeps the other three.
The report's worker_seconds, on which the cost rests, should be the sum of spent_seconds. It has lost most of the dead worker's time.
"""
from case import *

(TMP / "program.py").write_text("""import os, time
def step(r):
    mark = f"{r.args}-{r.rank}"
    if not os.path.exists(mark):
        open(mark, "w").close()
        time.sleep(14 if r.rank == 1 else 8)
""")


def excess(name, *schedule):
    done = lockstep("run", TMP / "program.py", "--out", TMP / name, "--args", TMP / f"{name}-mark", "--workers=4", "--memory=512MiB", "--report", TMP / "report.json", *faults(*schedule))
    if done.returncode:
        cannot(done.said)
    report = json.loads((TMP / "report.json").read_text())
    return sum(report["spent_seconds"]) - report["worker_seconds"], report


when = {"on": {"event": "began"}, "at": "9s"}
kill = when | {"do": "kill", "ranks": [1]}
if (more := excess("death", kill)[0]) > 1:
    cannot(f"with a death alone, spent_seconds has {more:.1f} s too many")
more, report = excess("takeover", when | {"do": "freeze", "role": "coordinator"}, kill)
if not report["takeovers"]:
    cannot("no coordinator took over")
if more > 1:
    bug(f"spent_seconds adds up to {sum(report['spent_seconds']):.1f} s, and worker_seconds is {report['worker_seconds']:.1f}")
held()
