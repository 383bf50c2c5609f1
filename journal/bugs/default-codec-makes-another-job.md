# A join that names a default is another job than one that leaves it out

**How it showed.** A finished join, run again with `--codec snappy`, was refused: its location held "another job", "with no codec". In Go the same goes for `Inner`, `PlanAuto` and `CompressAuto` against the zero values. The command always names those three, so it does not resume a join that `join.Run` began without them. Who found it was not recorded.

**Cause.** A claim has the hash of the job's arguments, and those have a member only if it was given.

**Open.** A program has no way to say which of its arguments mean the same. To fill in the defaults where they enter would make another job of every join that an earlier build began without them, and such a job could then not be resumed. Nothing is lost as it is: the refusal names the argument, and the job resumes once that is given as at first.

**Tries that failed.** `internal/location` left `"codec":"snappy"` out of the hash of a program named `join`. But anybody's program may have that name, and such a one was then reported as finished for arguments that it had never run with. That was undone.

**Test.** `TestGapAJoinThatNamesADefaultIsAnotherJob` and `TestAnotherProgramOfTheJoinsNameIsKnownByAllOfItsArguments` in `join`.

**Cost.** None.

**Closed.** A program can now say which arguments mean the same, with `Program.Spellings`. The join yields its 16 at most. The submitter reads the location's claim anyway, and if the hash there is that of
one of them, it goes on with that one. So no hash and no format has changed, there is no further request, and a finished join of 767092a9 is reported with or without `--codec snappy`, which we ran both ways.
If the store does not answer that read within 5 s, the arguments stay as given, and the job is refused or overwritten as before.
`TestAJoinThatNamesADefaultIsTheSameJobAsOneThatLeavesItOut` replaces the expected failure.
