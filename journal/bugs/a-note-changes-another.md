# One note of a plan changed what the next plan got for another

**How it showed.** An independent tester found three faults, all in how [notes that share memory](list-in-a-note-gains-an-element.md) were kept.

- A plan filled one slice anew in each round and compared it with its last note. Another note had a time in the same zone, and an error. The plan was given its own slice instead of a copy,
  so the job committed after one round instead of six, with status 0 and without a fault. It had been exact at ce8a612.
- Two notes shared a table, and two unrelated ones shared a struct with a number tagged `json:"-"`. After a takeover the first two had come apart, and the job counted 2 instead of 6, with status 0.
- Two notes had one mutex, and one pointed to the other. After a takeover the inner one could have lost its map, which failed a job that had been exact at ce8a612.

**Cause.** All notes that shared anything went into one walk, and what befell one of them befell all. If one could not be copied, all were given themselves. If one could not be written, the walk was not logged.
And a mutex that the walk held for one note counted as taken for the next.

**Fix.** Each note decides alone whether the next plan gets a copy or the note itself, as at ce8a612. Notes of one kind that share memory form a group, and each group has a walk of its own (`storeNotes`).
A note that is lost whole, or has run out of room, is in no group ([one that is only too deep is](deep-note-comes-apart.md)). A group's walk knows which locks it holds.

**Test.** `TestANoteThatCanBeCopiedIsACopyWhateverItSharesWithOthers`, `TestNotesStayTogetherBesideOnesThatAreLostOrTooLarge`, `TestANoteLosesNothingToAnotherThatHasItsMutex` and `TestANoteIsGivenAmongOthersAsItIsAlone`, which draws 300 sets of notes.
Once, 20,000 drawn sets were also given to the code of ce8a612, without a fault and through two takeovers. The same notes were copies, and every value and all sharing that it kept were kept.

**Cost.** The log's field `note_groups` replaces `joint_notes`, which no release wrote. An earlier release ignores it, and gets each note on its own.

**Tries that failed.** To give a whole group itself if one of its notes cannot be copied keeps all sharing. But an error in one note then still turns another's copy into the live slice.
Nor can the walk tell what is only read, such as a zone or a program's settings, from what a plan changes.

A later try gave the next plan one copy of a whole mixed group, in which only errors, functions and guarded maps were the originals. It took 30 lines, and the testers' jobs were all exact.
But such a part still leads to the program's own memory. A note had a counter and a function that raises it, and another note had the counter. After a call the first note showed 0, and at ce8a612 it showed 1.
An error that points to the counter did the same. That is a new wrong answer for an old one, so it was dropped: `TestAFunctionInANoteChangesThatNoteWhateverItSharesWithOthers`.

**Open.** A note that is copied shares nothing with one that is given itself, as at ce8a612: `TestGapANoteThatIsCopiedSharesNothingWithOneThatIsGivenItself`.
The common part cannot be both a copy and the original, which a function in the second note may refer to. They stay apart after a takeover too, so that a fault does not change the result.
That test has an error, a function, a hidden mutex and 16 MiB of unexported data. Two older tests had asserted that such notes share, and no longer do.
After a takeover, a note with more unexported data than the log keeps shares nothing with any other: `TestGapANoteThatIsTooLargeSharesNothingAfterATakeover`.

**Closed.** No plan can read notes any more, so the code and the tests named here are gone: see [notes-are-json](../notes-are-json.md).
