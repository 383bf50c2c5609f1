# `About` gave a share with `input.Declare`'s frame around it

In a Go program that declares a table, `r.About` gave other bytes than the plan's share in round 1, which `Decode` turned into a zero value.

**Found by** an independent review of users' programs. The job ended with status 0 and a wrong output.

**Cause.** `input.Declare` wrapped the program's functions when it was called, and put a frame around each share of the first plan. Only the rank's own share was unwrapped.

**Relatives.** We then went through every field of `Program` and every call of `Round`:

- `Ahead` got the wrapper's listing in place of the program's.
- A `Plan` that was set after `Declare` made plans with no frame, from which the step took an empty `Common`.
- A first plan whose shares were all empty came back to the next with no `Shares`.
- A second `Declare` on one program lost a table.
- [`Elastic`](elastic-program-cannot-read-after-a-death.md) did not work at all.

**Fix.** `Declare` only notes the tables, in `Program.Tables`. The wrapping is done once, when the program is run or served. It now covers `Ahead`, and `About` through `Round.UnwrapShares`.

**Not chosen.** A field of their own for the runs in the log and in the control protocol would need no frames, but changes both formats, and a job's saved plans would need a migration.

**Cost.** None.

**Tests.** `TestDeclaringATableChangesNothingThatAProgramSees` runs one program with and without a table, and compares all that it is given. Its first version passed on the old code: it set every
field after `Declare`, which removed the whole wrapper. `TestAProgramMayBeGivenTablesTwice`.
