# A resume between two recut rounds called a sound file damaged

A job that was resumed with other memory between two rounds of recutting failed with "a ZSTD page is damaged", and so did every later resume.

**Found by** an independent test of resumes with other flags.

**Cause.** Small workers write recuts with Snappy, and others with Zstandard. Each recut's index names its codec, but a reader that went through several took the last one's for all.

**Fix.** The reader changes its codec where it enters the next recut. That also lets a job go on that had failed so.

**Not chosen.** Keeping one codec in the job's state would have left those jobs stuck, and could give a small worker Zstandard.

**Cost.** None.

**Test.** `TestRecutsOfOneChunkMayHaveDifferentCodecs`.
