"""A program runs on a mock of a function of 10 GiB, with a --max-cost of half of what Lambda would bill. It should be stopped.
With --memory 2GiB it runs to its end, and its report gives a fifth of the bill.
"""
from case import *
from _platform import Function

GIBIBYTES, WORKERS, SECONDS, PRICE = 10, 2, 8, 0.0000166667
start_s3()
Function(GIBIBYTES << 10)
program = TMP / "program/wait.py"
program.parent.mkdir()
program.write_text(f"import time\ndef step(r):\n    time.sleep({SECONDS})\n")
limit = GIBIBYTES * WORKERS * SECONDS * PRICE / 2


def run(name, *memory):
    done = lockstep("run", program, "--lambda", "f", "--advertise", "127.0.0.1", "--workers", WORKERS, "--out", f"s3://test/{name}",
                    "--max-cost", limit, "--report", TMP / name, *memory)
    return done, json.loads((TMP / name).read_text())


done, _ = run("control", "--memory", f"{GIBIBYTES}GiB")
if done.returncode == 0 or "--max-cost" not in done.said:
    cannot(f"the control was not stopped: {done.said}")
done, report = run("stated", "--memory", "2GiB")
if done.returncode == 0:
    billed = report["worker_seconds"] * GIBIBYTES * PRICE
    bug(f"with --max-cost {limit:.5f} it ran on until its workers had cost ${billed:.5f}, and reported ${report['worker_gb_seconds'] * PRICE:.5f}")
held() if "--max-cost" in done.said or "--memory" in done.said else cannot(done.said)
