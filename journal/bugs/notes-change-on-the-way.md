# A plan's notes had other types after a takeover, and the report rounded large integers

**How it showed.** An independent review counted in an `int` note, which was a `float64` after a takeover, so the count began again. A 64-bit sum was rounded in `--report`.

**Cause.** A live coordinator handed `Plan` the values that it had been given, and a new one what JSON made of them. Every reader of a report decoded numbers as `float64`.

**Fix.** `Plan` always gets its last plan as the log has it. The log keeps a gob beside each note that JSON would change, so basic types, their slices and common maps come back as they were. Any other note comes back as JSON has it, with or without a fault. `report.Notes` decodes an integer that would be rounded as a `json.Number`. A label or a string in a note that is not UTF-8 is escaped. Notes that JSON cannot hold, such as NaN, fail the job with a sentence.

**Test.** `TestAPlanIsGivenTheSameLastPlanWhetherOrNotItWasReadFromTheLog`, `TestNotesThatJSONCannotHoldFailTheJobAndSaySo`.

**Cost.** A plan in the log has the new field `typed_notes`, which an older release ignores. A note that is a struct of the program's own no longer comes back as that struct before the first fault, unless the program registers it with `encoding/gob`.

**Review.** A string in a struct, an array or a map by number still became U+FFFD. Notes now go through `internal/exactjson`, which finds every string and escapes it with `wire.Escape`, so there is one escape and one walk where there were two of each. The test is `TestANoteKeepsBytesThatAreNotUTF8WhereverTheyAre`.

The fix also made JSON of notes such as a `map[int]int32` or a `[][]int`, which had kept their types in a job without a takeover. Slices, and maps by `string`, `int` or `int64`, of any basic type or time now keep theirs, also with one more slice or map by string inside. So does a nil map. To register them takes about 10 ms, once in a process that reads or writes a plan.

A second review found that a note lost its type if it held an empty slice or a nil map further down, since gob does not tell empty from nil. The note's JSON, which does, is now decoded over the gob. Below an `any`, such a note still has JSON's types. The test of a plan's notes has both kinds.

**Second fix.** Gob could not do it: a note of a type that the program had not registered, or with an empty slice under an `any`, came back with JSON's types, with or without a fault.
Such a note had been exact in a job without a takeover. In place of the gob, the log now has a walk through the note's parts, unexported ones too, with the name of the type in each interface
(`internal/joblog/notes.go`). A new coordinator finds those types in the linker's list of its own executable's (`types.go`), so nothing is registered.
The tests are `TestANewProcessReadsNotesAsTheyWereGiven` and `TestANoteKeepsItsTypeAndDataBesideWhatIsNotData`.

It costs the field `exact_notes`, with `typed_notes` still read, and two functions of package `reflect` that are reached by `go:linkname`. A note's unexported fields now reach the log.
The gobs stay readable because a program with a `Version` resumes the last release's jobs, whose counts would otherwise begin again.

**Review.** That walk had four faults. It logged a field tagged `json:"-"`, which may be a secret. It read an unexported map beside a lock, which is fatal if another goroutine writes to it.
It followed every path of a graph that makes its own JSON, and a long unexported list overflowed its stack. And whoever read the log made values of the types that it named, so a crafted entry could crash `status`.
Now such fields are left out, what package json does not walk itself is bounded in size and depth, and a note gets its type only on its way to the program.
The tests are `TestWhatALockGuardsOrATagHidesDoesNotReachTheLog`, `TestNoShapeOfANoteMakesItsWalkEndless` and `TestAReaderOfTheLogMakesNoValueOfATypeThatItNames`.

**Second review.** To leave such fields out also zeroed exported ones of a type that is registered with gob, which the gobs had kept: one tagged `json:"-"`, and all of a type that has a lock and makes its own JSON.
A registered type keeps those again, so what is in the log of it is what was there before. The test is `TestATypeThatIsRegisteredWithGobKeepsItsExportedFields`.

**Third fix.** What the walk left out was zero in the next plan, with or without a fault: a field tagged `json:"-"`, a map beside a lock, a function, a cycle. A plan that used it went on with the wrong value.
Two pointers to one thing became two things, and a time lost its zone.

Now the walk numbers its references, so what a note shares with itself stays shared, cycles too. It keeps numbers beside a lock, and a time's zone.
A note that it still cannot write whole is handed to the next plan itself, once, so a job without a fault gets what it gave.
After a takeover, a resume or a rollback, the missing parts point into memory that cannot be read (`internal/joblog/lost.go`). A plan that follows one fails the job with a sentence.
One that only reports the note, passes it on or reads its other fields runs as before. An array of bytes has nowhere to point, so if one is missing the whole note is lost in that way.
The tests are `TestNoPlanActsOnANoteThatHasChanged`, `TestANoteThatCannotBeCopiedIsGivenItselfOnceAndIsThenLost`, `TestWhatANoteSharesWithItselfStaysShared` and `TestAnErrorInANoteIsItselfUntilATakeover`.

It costs two new marks in `exact_notes`, and some addresses, but no memory, in a coordinator that meets such a note. The log has the length of a string that is tagged `json:"-"`.
After a takeover, a plan now fails that reads any field of a note with an array of bytes so tagged, or that prints a whole note with a lost part. Its job needs `--overwrite`.
If the plan does so in another goroutine, the coordinator dies instead, and the job fails once twenty have.

**Third review.** That fix broke jobs that had been exact across a takeover. A note was lost whole for a number or a time tagged `json:"-"`, a `sync.Once` that had run, or a `sync.Map`, and so was all of package `os`, such as a `FileInfo`.
A hidden map with a lost key killed each new coordinator. The 64 GiB of addresses that it reserved did so under `ulimit -v`, and did not compile for 32 bits.
Some wrong values also passed: two lost strings of one length were equal, since they had one address, and what `fmt` prints for a `String` method that has faulted went into the next plan.

Numbers, flags and times were then logged whatever their tags, which the next review undid. Only descriptors are lost of package `os`. A hidden part that cannot be written takes only the nearest reference with it.
Addresses are reserved 16 MiB at a time, and each part has its own. A plan that holds `fmt`'s text for a fault fails the job.
The tests are `TestAPartThatIsLostTakesNoOtherWithIt`, `TestLostPartsFitALimitOnAddresses` and `TestALostPartDoesNotPassForAValue`.

**Fourth review.** A tagged PIN or `[2]uint64` key reached the log, which stays in the output. A program with a `Version` whose note had gained a field could not resume, and was told of a part that its note did not have.
A plan that rebuilds a map when it is nil failed, since a lost map is not nil.

Now a tagged number, flag or time that is not zero is left out again, and takes the nearest hidden reference or the whole note with it. A note whose type has other fields in this build is as JSON has it, as in the last release.
What lies beside a mutex is logged while the walk holds that mutex, if `TryLock` gets it. That is tried only in a struct that JSON shows and a pointer leads to: the lock in a copy guards nothing, and a library's need not guard all.
The tests are `TestWhatALockGuardsOrATagHidesDoesNotReachTheLog`, `TestATaggedValueThatIsZeroTakesNothingWithIt`, `TestANoteWhoseTypeHasOtherFieldsIsAsJSONHasIt`, `TestANoteWhoseCopyHasOtherJSONIsLost`,
`TestAMapBesideAFreeLockIsKept` and `TestAMapIsNotReadWhileAnotherGoroutineChangesIt`.
At first a lock behind a named pointer type made the walk panic: `TestALockIsTakenHoweverItIsNamedAndIsLeftFree`.

**Cost of these fixes.** Some jobs that were exact in the last release now fail after a takeover, a resume or a rollback, with a sentence, and need `--overwrite`. `TestGapAPlanCannotGoOnWithoutATaggedField` shows the first two kinds:

- A plan that rebuilds a tagged field when it is nil, or one beside a lock that was not taken. A test for nil reads no memory, so nothing tells it from a plan that would take the nil for its data.
- A plan that reads any field of a note with a tagged number, flag, time or array that is not zero, even if that is unexported and the type is registered with gob. Such a value has nowhere to point, and a zero in its place would be silent.
- A plan that prints a whole note with a lost part.

Of a tagged field the log shows whether it is zero, which is all of a flag, the length of a string or a slice, and the type in an interface. With another length, `len` and `==` would be wrong without a fault.
To lose the whole note instead would fail each plan that reads a user's name beside a password.
Unexported fields beside a free mutex now reach the log, as other unexported fields do. A map there that a goroutine changes without that mutex can end the coordinator.

**Fourth fix.** After a takeover, `errors.Is` did not know a noted `io.EOF`. The log now names twelve common errors of the standard library, wherever they are in a note, and a new coordinator puts its own in their place.
The test is `TestAStandardErrorInANoteIsItselfAfterATakeover`. It costs one new mark in `exact_notes`. An earlier release gets a note with that mark as JSON has it.

**Open.** Three cases remain. In each, a plan that goes wrong and one that is exact do the same to the note, so whatever stopped the first would fail the second.

*Any other pointer in a note equals none outside the plan's notes:* `TestGapAPointerInANoteEqualsNoneOutsideIt`.
To restore it, a new process would have to know which of its variables the old pointer was equal to. Go keeps no list of a program's variables, and an address on the heap means nothing in another process.
To match errors by their text would make one of two that differ. Nor can the comparison be made to fail, since it reads no memory.
What is left is to fail every job with a pointer in a note at its first takeover, though nearly all only follow or report it.

*A plan that asserts a note's type with `, ok` does not find it* in the first plan of a build that has changed the type's fields and kept its `Version`: `TestGapANoteWhoseTypeHasGainedAFieldIsNotOfThatType`.
A note has one type, and an assertion reads only that, which cannot be watched. If it is JSON's, this plan begins again.
If it is the new one, whether decoded or lost, a plan that converts the old form from JSON silently skips that, or fails. Such plans are exact now, and one attempt did break them: `TestANoteWhoseTypeHasOtherFieldsIsAsJSONHasIt`.

*A plan can go on with a wrong value if it recovers from the fault itself,* or only hashes or tests what `fmt` printed for one: `TestGapAPlanThatRecoversFromALostPartGoesOn`.
Go leaves no trace of a panic that was recovered, and a trace would not help. The plan of `TestAPlanThatOnlyLogsALostPartGoesOn` makes the same read and the same recovery, and is exact, as is one that recovers and rebuilds its cache.
They differ only in what they do afterwards. Where that can be seen, because the next plan holds `fmt`'s text, the job fails already.

**Tries that failed.** None was built. To refuse a note that cannot be logged whole, or to fail its job at a takeover, would hurt jobs that only report it. A nil or a value of another type in its place is silent in a plan that asserts with `, ok`.

**Closed.** No plan can read notes any more, so the code and the tests named here are gone: see [notes-are-json](../notes-are-json.md).
