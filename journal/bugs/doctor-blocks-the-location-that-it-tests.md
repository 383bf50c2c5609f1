# The doctor blocked the location that it tested

`doctor --scratch URL` left a finished job there, for which every later job in that location was refused.

**Found by** an independent review of the command.

**Cause.** `doctor` and `bench` had code of their own to run a job in a scratch location, with a visible name and no clean-up.

**Fix.** They use `runInScratch`, as `verify` does.

**Test.** `TestTheDoctorLeavesNothingWhereItHasTested` in `test/cli`.
