# One bad log entry costs saved rounds

If the store lost or damaged one object of a job's log, a saved round was run again without a word, or the job could never resume.

**Who found it.** It was a known issue. An independent review of the promises showed it with a program that had saved five rounds of six.

**How it showed.** With the newest entry lost, `status` counted four rounds. With one bit flipped in an earlier one, all five were lost, and a finished job was no longer called a success.

**Cause.** Each entry was one object.

**Fix.** `joblog.Twice` creates a record and then its copy, both create-once, and a round is saved only after both. The copies lie in `log-copy/`. A coordinator that takes over or resumes writes those that are missing, as in the log of an earlier release. A verdict on a claim is kept in the same way. So one bad object also no longer lifts the bar on a replaced worker, or makes a log of one entry look like an emptied location.

**A wrong guess.** The first idea was to read the copy only if the entry is bad. But the log is also the fence. If an entry is lost, a coordinator that was replaced can write its own in that place, and is stopped only by the copy. A reader would then prefer the loser's entry. So readers take the copy first.

**Options not taken.** To write both at once saves a round trip, but two coordinators could then each win one. To repeat each entry in the next does not cover the newest, which is the one that was lost in silence.

**Cost.** One more write in sequence for each entry, a log of twice the size, and two reads to find its end. The coordinator of `TestAJobKeepsToItsRequestsAndBytes` makes 111 requests where it made 99. The format stays version 6, since an earlier release only ignores the copies.

**Limits.** With both objects of an entry bad, all is as it was before. A bad object whose twin is sound is [now replaced](bad-log-entry-is-never-written-anew.md). A claim is still one object.

**Tests.** `TestOneBadObjectOfTheLogCostsNoRound`, `TestTheLossOfAnEntryNeitherFreesItsNumberNorLiftsItsBar` and `TestALogWithoutCopiesOpensAndIsGivenThem`. The tests of a damaged log now harm both objects.
