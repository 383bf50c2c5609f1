# A note with a long linked list stopped sharing memory after a takeover

**How it showed.** An independent tester had two notes share a table, and gave one an unexported `container/list` of 26,000 elements that no plan read. After a takeover the job counted 2 instead of 6, with status 0.

**Cause.** A walk follows 50,000 levels, two for each element. A note that was cut there counted as out of room, and was [kept out of every group](a-note-changes-another.md).

**Fix.** Such a note joins its group. The group's walk counts each reference's depth from the note that is nearest to it, so it keeps what each note's own walk kept.
If that would take over 100,000 levels of the stack, the deep notes come on their own as before, and the others stay together.

**Test.** `TestANoteThatIsTooDeepForTheLogStaysWithTheOthers`, `TestANoteLosesNothingToAnotherThatReachesItFromFarAway` and `TestNotesThatAreTooDeepForOneWalkLoseNothingAndLeaveTheOthersTogether`.
Once, 6,000 drawn sets of notes were given to the code before and after, with the real limit and with limits of 24 and 40 levels. No value, capacity or sharing was lost.

**Cost.** A deep note that shares memory is in the log a second time, like any other. The format is the same.

**Tries that failed.** With a limit of 150,000 levels, nested maps took over 256 MiB of stack. To cut the group's walk at its limit would lose parts that a note keeps alone.

**Open.** Notes that point to different places in one chain of over about 50,000 links may share nothing after a takeover: `TestGapANoteThatIsTooLargeSharesNothingAfterATakeover`.

**Closed.** No plan can read notes any more, so the code and the tests named here are gone: see [notes-are-json](../notes-are-json.md).
