"""A join that is resumed with less --memory has its workers killed until it fails, though a new job with that memory is exact.

The larger table has 48 files, each with 400 row groups of 200 columns (720 MB in all). The job is begun with the default of 8 GiB,
interrupted before any round, and resumed with 128 MiB. Its round is planned again, and twice more for the kills, but three workers in a row die.
The control begins with 128 MiB, and loses none.

Cause: fitFooters runs only in the first plan (Front.begin in internal/engine/plan/planner/begin.go). File.LargeFooter, which is in the plan's Constant, and
Setting.Footers stay as they were for 8 GiB, so a worker keeps up to 64 footers of up to 16 MiB each (Opener.footerOf), and reads them ahead. Neither
less memory nor a ration changes that. 08eb69c1 has it too.
"""
from case import *
from _rounds import Job
import signal, numpy, pyarrow, pyarrow.parquet

rows = numpy.arange(2000, dtype="int32")
(TMP / "l").mkdir()
pyarrow.parquet.write_table(pyarrow.table({"k": rows % 1000, **{f"column_{c}": rows for c in range(200)}}), TMP / "l/0.parquet", row_group_size=5)
for n in range(1, 48):
    shutil.copy(TMP / "l/0.parquet", TMP / f"l/{n}.parquet")
write(TMP / "r.parquet", "SELECT i::int AS k, i * 2 AS b FROM range(1000) t(i)")


def join(out, name, *more):
    return Job("join", "--left", TMP / "l", "--right", TMP / "r.parquet", "--on", "k", "--left-columns", "k,column_1", "--out", TMP / out, "--workers", 1, *more, name=name)


if (control := join("control", "control", "--memory", "128MiB")).wait(120) != 0 or control.events("fault"):
    cannot(f"the control: {control.said()}")
first = join("out", "first", "--cold-start", "3s")
first.until("launched")
first.process.send_signal(signal.SIGINT)
if first.wait(30) != 1:
    cannot(f"the first run: {first.said()}")
second = join("out", "second", "--memory", "128MiB")
if (status := second.wait(120)) != 0 or second.events("fault"):
    bug(f"{len(second.events('fault'))} workers were killed, and the status is {status}: {second.said()[-160:]}")
held()
