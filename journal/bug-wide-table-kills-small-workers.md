# A table of 300 columns kills workers of 96 MiB, and the job is not refused

**How it showed.** An independent review joined it by lookup with no faults. The job failed three times of three, after about 20 kills. At b816a44 it finished three times, twice with one kill.

**Cause.** The plan does not bound what so many columns take, so the job only just fitted. About 4 MiB more of the executable are now resident, probably because workers hash the embedded source to [prove their build](bug-lambda-runs-old-code.md).

**Open.** No fix was tried. Workers of 128 MiB succeed.

**Test.** `wide-table-kills-small-workers.py` in `test/known`.
