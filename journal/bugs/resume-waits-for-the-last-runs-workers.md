# A resume waits for the last run's workers

After a kill, a resumed job that filled its quota waited 30 s for the last run's workers to give up.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** With fixed ports and `--round-timeout 20s`, the resume failed. The release before resumed in a second.

**Cause.** The fix that gave each run its own id had a coordinator hang up on the workers of another run without a word, so they dialled until they were orphaned.

**Fix.** A worker with a certificate, of the same job and another run, is dismissed. It ignores that if it has heard from a later epoch.

**Cost.** None.

**Tests.** `TestAWorkerOfAnEarlierRunIsDismissed`.
