# A step that printed "OOMKilled" made its worker's death count as a kill for memory

Under `--launcher`, three preemptions failed a job whose step had just printed a line of data with that word.

**Found by.** An independent test of the operator's tools.

**Cause.** A scheduler's last words share standard error with all that a step prints, and for Kubernetes the word alone was enough.

**Fix.** The word counts only as `kubectl` puts it: after "terminated" or "Reason", or at the start of a line.

**Limit.** A step that prints a scheduler's very phrase just before each of three deaths is still misjudged. Marking a step's lines would change the user's output. The job resumes.

**Cost.** None.

**Test.** `TestOnlyLastWordsThatTellOfAKillForMemoryCountAsOne` in internal/lab/launcher.
