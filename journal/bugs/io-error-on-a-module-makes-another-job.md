# An I/O error on a module made another job

One `ESTALE` while `lockstep run` collected a Python program's modules gave status 2, "helper.py was removed". On a first run the job got another identity, and its unchanged command was refused from then on.

**Found by** an independent review of the operator's tools, which failed each file call in turn.

**Cause.** The search took every error of a stat or a listing for absence.

**Fix.** It looks through one file system that keeps any error which may pass. The command then exits with 1.

**Test.** `TestAPackageThatCannotBeListedForAMomentIsNotTakenForAbsent`. The review's script needs strace, and holds.

**Left.** The stat of a string that may be a folder of modules still ignores errors: any string of the program may name a dead mount, which must not fail it. So does the walk of installed libraries.
