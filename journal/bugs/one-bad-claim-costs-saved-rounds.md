# One bad claim cost saved rounds, or hid a finished job

A job whose claim had lost one bit was refused by its own command, and a finished one whose claim was gone was said not to be there.

**Found by.** An independent test that harmed one stored object at a time.

**How it showed.** The refusal advised `--overwrite`. The same harm to a log entry cost nothing. Release 08eb69c1 has the bug too.

**Cause and fix.** Those of [a damaged claim](damaged-claim-loses-saved-rounds.md), which now has a hash and is kept twice.

**Test.** `TestHarmToOneObjectOfAClaimCostsNothing` in `internal/location` flips a bit of every byte of each object.
