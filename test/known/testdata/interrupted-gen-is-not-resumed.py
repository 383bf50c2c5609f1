"""`gen` is interrupted after its first file. The same command should finish the tables, and is refused."""
import os
import signal
import subprocess
import time

from case import BIN, TMP, bug, cannot, held, lockstep

gen = ["gen", "--out", str(TMP / "d"), "--variants", "20000000", "--samples", "10", "--file-rows", "20000", "--seed", "1"]
first = subprocess.Popen([BIN, *gen], env=os.environ | {"GOMAXPROCS": "1"}, stderr=subprocess.DEVNULL)
while first.poll() is None and not list(TMP.glob("d/variants/*.parquet")):
    time.sleep(0.01)
first.send_signal(signal.SIGTERM)
if first.wait(60) != 1:
    cannot("it was not interrupted")
again = lockstep(*gen)
bug(f"the same command exits with {again.returncode}") if again.returncode else held()
