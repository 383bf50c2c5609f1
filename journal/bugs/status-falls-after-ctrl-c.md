# After Ctrl-C, `status` could count fewer saved rounds than before

**How it showed.** An independent tester's run of the check broke P4 once in about 80: `status` said two rounds, and after a SIGTERM one. With a proxy that held back the reply to a save, it did so every time. A resume went on from the second.

**Cause.** The coordinator ended while the store had the entry and its reply was on the way. Its report lacked that round, and `status` prefers the last coordinator's report to the log.

**Fix.** If the two disagree on an unfinished job's rounds, `status` takes only the status, the reason and the usage from the report.

**Test.** `TestStatusCountsARoundThatWasSavedAsItsCoordinatorWasInterrupted`.

**Cost.** None.

**Second fix.** The interrupted command's own last line and report still counted too few. To wait for the reply was thought to let a silent store hold up Ctrl-C, but a coordinator gives its workers a second
anyway. It now gives the store the same second. And the command, which reads the status at its end, takes the rounds from there if it has heard of fewer. [A slow reader of the events](stopped-command-stalls-a-normal-users-job.md#the-spool) no longer delays it.
`TestAnInterruptedCoordinatorCountsASaveThatIsOnItsWay` covers the first. A save that reaches the store after the command has ended cannot be counted by it.
