# A plan's note that pointed into itself was copied wrongly, with or without a fault

**How it showed.** An independent review noted a `container/list` of 1 and 2, and the next plan walked 1, 2 and nil. A pointer to a struct's own field led to a second copy of that field.
The job committed with status 0. Both had been exact at b816a44.

**Cause.** [The walk through a note](notes-change-on-the-way.md) knew a reference by its type and address. A pointer to a field or an element, or a slice that overlaps another, became a value of its own, and the note counted as whole.
Each note was also walked alone, so a list in one note and its element in another came apart. A note that JSON does not change was not walked at all, so a map that it held twice became two.

**Fix.** The log says which pointers and slices overlap, and a reader puts those in one block of memory (`internal/joblog/overlaps.go`). It first checks that each lies on a part of its own type.
If one does not, because package `unsafe` made it, and they are not all of numbers, the note is given itself once and is then lost. If a new build has moved the fields, the note is as JSON has it.
Notes that share memory are also logged together, in one walk. A slice keeps its capacity as far as that is zero or belongs to its block.

**Test.** `TestNotesKeepTheirShapeWhereverTheirPointersLead` draws 200 graphs and compares their shapes, without a fault and after two takeovers. It also passed once with 15,000.
The others are beside it in `overlaps_test.go`, such as `TestTheLibrarysTypesThatPointIntoThemselvesWorkInANote`.

**Cost.** A note in `exact_notes` may begin with its blocks, and is then read twice. An earlier release gets such a note as JSON has it. The new field `note_groups` has the notes that share memory a second time.
A note whose references overlap is as JSON has it in a build that has changed where they lie, even if its JSON is the same.

**Tries that failed.** To hand the next plan its notes themselves, always, is plainer and passed the tests. But a plan that fills one map anew for each round would then see
other values without a fault than with one, and the copy after a takeover would still be wrong. To fail the job at a takeover would hurt each plan that only reads such a note.

**Review.** An independent review showed five faults.

- Without any fault, a slice that was cut short still lost its capacity. So a plan that empties a batch with `[:0]` and compares `len` with `cap`, or appends into its neighbour, was silently wrong where b816a44 was exact.
  The coordinator that planned now keeps a copy with the spare capacity, outside the log: `TestWithoutAFaultASliceKeepsItsCapacityAndWhatLiesThere`, `TestWhatLiesBeyondASlicesLengthDoesNotReachTheLog`.
- The joint walk met the notes in a map's order and had one note's room for all. A map beside a lock was lost if another note that hid it came first, which failed a job that had been exact at ce8a612.
  Now a part that one note shows is written as shown wherever it is met, and each note has its own room: `TestANoteLosesNothingBySharingWithAnother`.
- Where the joint walk was whole and one note's own was not, that note was given itself and its partner as a copy. Both were then given themselves, which [was worse and is undone](a-note-changes-another.md).
- In a build with wider unexported fields, a pointer's old offset could fit another field, which it overwrote. The log now has each element's size: `TestABuildWithWiderFieldsPutsNoValueInAnothersPlace`.
- To look at spare capacity that is not mapped ended the coordinator: `TestASliceWhoseSpareCapacityCannotBeReadIsKept`.

That costs one more walk and copy of a plan's notes if a slice in them has spare capacity.

**Second review.** An Arrow array views its bytes as its values, through package `unsafe`. So a noted one was lost in a takeover, which failed a plan that had been exact at ce8a612.
Aligned views that are all of numbers now share a block whatever their types: `TestViewsOfOneMemoryAsDifferentNumbersStayTogether`. Arrays of six Arrow types were tried, and some sixty other values, mostly the standard library's. None is now lost that ce8a612 kept.

**Open.** After a takeover, a resume or a rollback, a slice with values beyond its length comes back with less capacity, unless a part of the notes that overlaps it shows them: `TestGapASliceThatWasCutShortLosesItsCapacity`.
So does one in a note that JSON does not change, such as an `[]any` of strings, and, even without a fault, one past 16 MiB of spare capacity in one note. That is silent in `cap`, and in an `append` that would have written into a neighbour.
To log those values could publish a secret, and zeros in their place would be a wrong value where there is now a panic.
Without a fault, a pointer that lies only in spare capacity leads to the program's own value, not to the copy: `TestGapAPointerBeyondASlicesLengthLeadsToTheOriginal`.

**Closed.** No plan can read notes any more, so the code and the tests named here are gone: see [notes-are-json](../notes-are-json.md).
