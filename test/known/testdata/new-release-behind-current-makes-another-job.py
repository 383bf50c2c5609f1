"""A query runs in `current`, a link to a release whose `data` is a link to a shared folder. A deployment moves `current`.
The same command should report the finished job. It is refused as another, since its table is named by the release.
"""
from _tables import *

write(TMP / "data/a.parquet", "SELECT 1 AS k")
current = TMP / "current"


def deploy_and_query(release):
    (TMP / release).mkdir()
    (TMP / release / "data").symlink_to(TMP / "data")
    current.unlink(missing_ok=True)
    current.symlink_to(release)
    flags = ["--table", "t=data", "--out", TMP / "out", "--workers", 1, "--no-namespaces"]
    return lockstep("sql", "SELECT * FROM t", *flags, cwd=current, env={**os.environ, "PWD": str(current)})


must(deploy_and_query("1"))
again = deploy_and_query("2")
if again.returncode == 2 and "another job" in again.stderr:
    bug(again.said)
must(again)
held()
