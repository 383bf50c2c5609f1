"""One file has 0.5 as a float, and another 1.25 as a decimal. Readers get both back exactly, but the job fails.
_holds (python/src/lockstep/_output.py) judges fractions of two kinds by their types.
"""
from case import *

os.environ.update(LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")
(TMP / "mixed.py").write_text("""
import decimal

def step(r):
    r.write({"v": [decimal.Decimal("1.25") if r.rank else 0.5]})
""")
done = lockstep("run", TMP / "mixed.py", "--out", TMP / "out", "--workers", 2, "--memory", "512MiB")
if "wrote the column v" in done.said:
    bug(done.said)
if done.returncode:
    cannot(done.said)
held("it is committed")
