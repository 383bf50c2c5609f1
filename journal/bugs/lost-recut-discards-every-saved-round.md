# A lost recut discards every saved round

If the store loses a recut, which is only a faster copy of an input, the job rolls back to round 1 and writes its output again.

**Found by** an independent test of lost objects.

**Cause.** A recut is read as any scratch object, whose loss asks for a rollback to the round that made it. The rows are right in the end.

**Open.** No fix has been tried. The loss could drop the recut from the plan instead.

**Test.** `test/known/testdata/slow/lost-recut-discards-every-saved-round.py`, which is expected to fail.
