"""An --overwrite is given and held up. Within the same second another command is given on a machine whose clock is a minute slow, and finishes.
S3's dates cannot order the two, so either output may remain, but it is whole. If the clocks agree, the first command is refused.
LOCKSTEP_GIVEN stands for each machine's clock.
"""
from _tables import *

bucket = start_s3()
flags, query = tables()


def replaces(name, slow):
    def join(given, *more):
        return lockstep("join", *flags, "--no-namespaces", "--out", f"s3://test/{name}", *more, env={**os.environ, "LOCKSTEP_GIVEN": str(given)})

    time.sleep(-time.time() % 1)
    first = time.time_ns()
    must(join(time.time_ns() - slow * 10**9))
    status = join(first, "--overwrite").returncode
    assert status in (0, 2) and holds(bucket / name, query), status
    return status == 0


assert not replaces("same-clock", 0)
print("the earlier command has won:", replaces("slow-clock", 60))
