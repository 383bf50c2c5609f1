# Lockstep's own programs were told apart by one digit

In one build of sixteen, a program that was put together from Lockstep's own functions, under the join's name, passed for the join.

**Found by.** CI, in which `TestOnlyLockstepsOwnProgramsAreKnownByItsSource` failed after an edit of the store.

**Cause.** A program's parts were named by the first eight characters of a `store.Hash`, of which seven are "xxh128:". The parts include the version, which is now a hash of the source, so every edit drew that digit anew.

**Fix.** They are named by eight digits of a SHA-256.

**Cost.** None.

**Test.** That test now tries 1,000 versions.
