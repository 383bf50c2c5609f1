"""A Polars enum passes through a query. Polars 1.31, which this installs, should sort the output in the enum's order.
Through pyarrow it sorts them as they first came, if the values take over 1 MiB or with --plain-encoding. Its own reader raises then.
"""
from _queries import *

if subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--no-compile", "--target", TMP / "old", "polars==1.31.0"], capture_output=True).returncode:
    cannot("pip did not install Polars 1.31")


def polars(code):
    done = subprocess.run([sys.executable, "-c", f"import polars as pl; {code}"], env=os.environ | {"PYTHONPATH": str(TMP / "old")}, capture_output=True, text=True, timeout=120)
    return done.stdout.strip() or done.stderr.strip()[-120:]


def wrong(out, width, *flags):
    levels = f"low, mid, high = (name.ljust({width}, '.') for name in ('low', 'mid', 'high'))"
    polars(f"{levels}; pl.DataFrame({{'e': [high, low, mid]}}, schema={{'e': pl.Enum([low, mid, high])}}).write_parquet('{TMP}/t.parquet')")
    if (done := ask("FROM t", "--out", TMP / out, "--workers", 1, *flags, t=TMP / "t.parquet")).returncode:
        cannot(done.said)
    got = polars(f"print(*(e.rstrip('.') for e in pl.read_parquet('{next((TMP / out).glob('*.parquet'))}', use_pyarrow=True)['e'].sort()))")
    return [f"{out}: {got}"] * (got != "low mid high")


if why := wrong("control", 0):
    cannot(why)
if why := wrong("large", 400_000) + wrong("plain", 0, "--plain-encoding"):
    bug("; ".join(why))
held()
