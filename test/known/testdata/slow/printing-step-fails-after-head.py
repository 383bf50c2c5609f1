"""P61: a program has the same rounds and commit as the join, which outlives the reader of what it prints.

`lockstep run p.py ... 2>&1 | head -1`, where the step prints a line in each of five rounds.
The job should finish. It fails with BrokenPipeError once head has gone.
Cause: a step's process (internal/python/child.go) inherits the command's standard error, and so writes to the closed pipe itself.
Controls: the same program through cat, and one that does not print through head.
"""
from case import *

(TMP / "p").mkdir()
(TMP / "p/p.py").write_text('''# lockstep-input:
import time
def step(r):
    if r.args == "prints":
        print("round", r.number)
    time.sleep(0.2)
    r.write({"round": [r.number]})
    return r.number < 5
''')


def failure(args, reader):
    out = TMP / f"{args}-{reader[:3]}"
    status = subprocess.run(["bash", "-c", f'timeout 60 "$@" 2>&1 | {reader} >/dev/null; exit ${{PIPESTATUS[0]}}', "-", BIN, "run", TMP / "p/p.py", "--args", args,
                             "--workers", "1", "--out", out, "--report", TMP / "report.json"]).returncode
    return (status or not holds(out, "FROM range(1, 6)")) and f"status {status}: " + " ".join(str(json.loads((TMP / "report.json").read_text()).get("reason")).split())[-200:]


if found := failure("prints", "cat") or failure("quiet", "head -1"):
    cannot("a control fails with " + found)
bug(found) if (found := failure("prints", "head -1")) else held()
