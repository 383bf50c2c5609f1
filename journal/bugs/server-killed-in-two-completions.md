# If versitygw was killed during two completions of one upload, every resume failed

**How it showed.** An independent review left an upload as two such deaths leave it. The job waited, changed coordinators, and waited again.

**Cause.** Each completion that is begun makes the upload's id longer. Only the first longer id was ever completed, and only two were looked for. A listing of their parts that got no answer, such as a minute of 503, was also taken to show that no completion was running. And `Discard` left what remained under a longer id, or what a failed completion had just put back under its own, for a coordinator that woke late to complete.

**Fix.** `findBusy` looks under every id that the upload can have, and fails if it gets no answer. Each `Publish` begins the completion again once, after 30 s of its own pauses, so a process that was frozen does not do so as it wakes. `Discard` aborts all of the ids once the upload has come to its end.

**Test.** `TestACompletionThatItsServerDidNotLiveToFinishIsBegunAgain`, `TestAListingThatIsNotAnsweredDoesNotShowThatNoCompletionIsRunning` and `TestDiscardLeavesNothingThatCouldBeCompletedLater` in `store`. On versitygw itself, a job whose upload had been left so two or three times succeeded in 34 s.

**Cost.** Seven listings for each upload of versitygw's that seems to be gone. [A fourth death](server-killed-in-four-completions.md) is still too many.
