"""A join with relative paths is run in app/current, whose tables and output are links to shared folders. A deployment then points
current at a new release with the same links, and removes the old one. The same command should report the job. It is refused as another.
"""
from _tables import *

tables(TMP / "shared/data")
(TMP / "shared/outputs").mkdir()
COMMAND = "join --left data/left --right data/right --on k --out outputs/joined --workers 2 --memory 256MiB --no-namespaces".split()


def run_in(release: str) -> subprocess.CompletedProcess[str]:
    (TMP / release).mkdir()
    for name in ("data", "outputs"):
        (TMP / release / name).symlink_to(TMP / "shared" / name)
    (TMP / "current").unlink(missing_ok=True)
    (TMP / "current").symlink_to(TMP / release)
    return lockstep(*COMMAND, cwd=TMP / "current")


must(run_in("first"))
must(run_in("second"))
shutil.rmtree(TMP / "first")
if (done := run_in("third")).returncode == 2:
    bug(done.said)
must(done)
held()
