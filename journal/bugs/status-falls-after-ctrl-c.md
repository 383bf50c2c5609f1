# After Ctrl-C, `status` could count fewer saved rounds than before

**How it showed.** An independent tester's run of the check broke P4 once in about 80: `status` said two rounds, and after a SIGTERM one. With a proxy that held back the reply to a save, it did so every time. A resume went on from the second.

**Cause.** The coordinator ended while the store had the entry and its reply was on the way. Its report lacked that round, and `status` prefers the last coordinator's report to the log.

**Fix.** If the two disagree on an unfinished job's rounds, `status` takes only the status, the reason and the usage from the report.

**Test.** `TestStatusCountsARoundThatWasSavedAsItsCoordinatorWasInterrupted`.

**Cost.** None.

**Open.** The interrupted command's own last line and report still count only the rounds that it knew to be saved: `TestGapAnInterruptedCoordinatorDoesNotCountASaveThatIsOnItsWay`. To wait for the reply would let a silent store hold up Ctrl-C.
