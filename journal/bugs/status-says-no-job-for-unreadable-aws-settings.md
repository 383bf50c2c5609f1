# `status` said "no job" for unreadable settings

With a missing AWS profile or CA bundle, `status` exited with 2, which means that the location has no job.

**Found by** an independent test of the operator's tools.

**Cause and fix.** Every error in opening the store was a refusal. It is now a failure, as a wrong key is.

**Test.** `TestStatusDoesNotSayNoJobIfItCannotLook`.
