# An I/O error on a list was a refusal

`ESTALE` or `EIO` in reading an `@FILE` or an `--env-file` gave status 2, so a schedule dropped the night.

**Found by** an independent test of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** Those files are read with the flags, and any error there was a refusal.

**Fix.** An error that may pass gives status 1 there too, and the report agrees. `verify` keeps 2, since its 1 calls the output wrong.

**Cost.** None.

**Test.** `TestAnIOErrorInAFileOfTheCommandLineIsNoRefusal` in `test/cli`.
