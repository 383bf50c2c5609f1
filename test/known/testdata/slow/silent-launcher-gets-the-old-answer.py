"""A node's library is edited behind a launcher that passes on no output, and the job has --first-port. It needs root, for ports of its own.
Its command should be refused, as it is without that flag. It reports the old answer: the node has no port to which it could tell of its libraries.
"""
from _tables import *

new_network = 0x40000000
if ctypes.CDLL(None).unshare(new_network):
    cannot("this needs root")
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for machine in "submitter", "node":
    (TMP / machine).mkdir()
    (TMP / machine / "rates.py").write_text("v = 1")
os.environ["PYTHONPATH"] = f"{TMP}/submitter"
path = program("# lockstep-input:\nimport rates\ndef step(r): r.write({'v': [rates.v]})")
silent = ["--advertise", "127.0.0.1", "--launcher", f"PYTHONPATH={TMP}/node >/dev/null 2>&1 exec"]
must(run(path, *silent, "--first-port", 7400))
(TMP / "node/rates.py").write_text("v = 22")
if "rates was changed" not in (control := run(path, *silent)).stderr:
    cannot(f"the edit is missed without --first-port too: {control.said}")
if run(path, *silent, "--first-port", 7400).returncode == 0 and holds(TMP / "out", "SELECT 1"):
    bug("status 0 and the answer of the old library")
held()
