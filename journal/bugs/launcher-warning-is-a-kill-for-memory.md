# A launcher's warning is taken for a kill for memory

Under `--launcher`, a warning with the words "memory limit" made any later death of that worker count as a kill for memory, and the third failed the job.

**Who found it.** An independent review, with the line that `docker run --memory` prints on a kernel without swap accounting.

**Cause.** A scheduler tells of such a kill only in words. The pattern matched any mention of a limit, and its verdict stood however long the worker lived on.

**Fix.** The pattern needs words that tell of a kill or of a limit that was exceeded, and they count only within 10 s of the end. The time alone would not do, since a worker may be killed just after its launcher's warning.

**Cost.** A scheduler whose words are not known has its kills taken for deaths, so the job ends at `--round-timeout`. A step that printed "out of memory" [was still blamed](steps-log-line-is-a-kill-for-memory.md).

**Test.** `TestOnlyLastWordsThatTellOfAKillForMemoryCountAsOne`.
