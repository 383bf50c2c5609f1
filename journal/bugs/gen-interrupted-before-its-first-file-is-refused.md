# An interrupted `gen` was refused, or left a part of a table readable

A `gen` that ended before its first file, or between the removals of its marks, could never be finished, and one that was interrupted during a completion lost its marks.

**Found by** two independent tests of the operator's tools.

| Ended | Cause | Fix |
|---|---|---|
| Before its first file | Marks with no file refused every command, since their `gen` might still give the place back | An equal `gen` may always join, now that [marks have an owner](two-gens-at-once-mix-their-tables.md) |
| While the server completed its first file | It saw no file, and gave the place back. The file then landed, and a query read it as the table | The place is given back only after a refusal, or if no round was opened |
| Between its marks | The seed is read from the first mark, which went first | That one goes last |

**Cost.** After an early failure, a `gen` with other flags needs the marks removed by hand.

**Tests.** `TestARefusedGenLeavesNoMarkAndNeitherDoesAFinishedOne`, which demanded the first refusal, and `TestAGenThatEndsBetweenItsMarksLeavesItsSeed`. `TestAGenThatFailsWhileItWritesKeepsItsMarks` has the second row.
