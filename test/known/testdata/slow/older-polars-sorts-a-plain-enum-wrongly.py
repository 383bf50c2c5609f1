"""A Polars enum passes through a query with --plain-encoding. Polars 1.31, which this installs, should sort it in the enum's order, as without that flag.
It takes the dictionary for the enum's values, and such an output has none.
"""
from _queries import *

if subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--no-compile", "--target", TMP / "old", "polars==1.31.0"], capture_output=True).returncode:
    cannot("pip did not install Polars 1.31")


def polars(code):
    done = subprocess.run([sys.executable, "-c", f"import polars as pl; {code}"], env=os.environ | {"PYTHONPATH": str(TMP / "old")}, capture_output=True, text=True, timeout=120)
    return done.stdout.strip() or done.stderr[-200:]


def order(out, *flags):
    if (done := ask("FROM t", "--out", TMP / out, "--workers", 1, *flags, t=TMP / "t.parquet")).returncode:
        cannot(done.said)
    return polars(f"print(*pl.read_parquet('{TMP / out}/*.parquet')['e'].sort())")


polars(f"pl.DataFrame({{'e': ['high', 'low', 'mid']}}, schema={{'e': pl.Enum(['low', 'mid', 'high'])}}).write_parquet('{TMP}/t.parquet')")
if (got := order("control")) != "low mid high":
    cannot(got)
if (got := order("plain", "--plain-encoding")) != "low mid high":
    bug(got)
held()
