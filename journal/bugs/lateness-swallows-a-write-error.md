# A rank that was found late just after its upload had failed reported neither its rows nor that it had left them

**How it showed.** An independent review had the store refuse one rank's upload just as the others finished. The round was saved without that rank's rows, and the job failed at its last check at every resume.

**Cause.** `lookup.write` noted that the rank had not left. The watcher's last look then found it late, and the caller, looking again, dropped the error.

**Fix.** One look, in `wroteOrLeft`, decides both. `checkAccounted` would now also keep such a result from being reported: see [the rows that were skipped](store-hangs-up-rows-skipped.md).

**Test.** `TestARankThatIsFoundLateAfterItsWriteFailedSaysThatItLeftItsRows` and `TestARankAccountsForEveryRowThatItWasGiven` in `join/internal/exec`. They test the two decisions. The race itself has a window of 100 ms, and is not run.

**Cost.** None.
