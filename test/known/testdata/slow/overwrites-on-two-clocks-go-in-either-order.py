"""An --overwrite is given and held up. Within the same second another command is given on a machine whose clock is a minute slow, and finishes.
The first should be refused, as it is in the control, where the clocks agree. It replaces the later output: S3's dates cannot order the two.
LOCKSTEP_GIVEN stands for each machine's clock. A busy machine may take too long to begin the second job, and the dates then decide.
"""
from _tables import *

start_s3()
flags, _ = tables()


def replaces(name, slow):
    def join(given, *more):
        return lockstep("join", *flags, "--no-namespaces", "--out", f"s3://test/{name}", *more, env={**os.environ, "LOCKSTEP_GIVEN": str(given)})

    time.sleep(-time.time() % 1)
    first = time.time_ns()
    must(join(time.time_ns() - slow * 10**9))
    return join(first, "--overwrite").returncode == 0


if replaces("control", 0):
    cannot("it replaced the later output though the clocks agree")
bug("the earlier command has replaced the later one's output") if any(replaces(f"out{n}", 60) for n in range(5)) else held()
