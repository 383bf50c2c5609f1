# A join that named its default codec was another job than one that did not

**How it showed.** A finished join, run again with `--codec snappy`, was refused: its location held "another job".

**Cause.** A claim has the hash of the job's arguments, and those have a codec only if one was given.

**Fix.** A new claim's hash leaves the join's default codec out. A claim is also a command's if it has the hash of the arguments as they were given, so the jobs of earlier releases keep their identity. Another `--codec`, `--plan`, `--rounds` or `--compress` still makes another job, as [the documents say](../docs/production.md).

**Test.** `test_naming_the_default_codec_makes_no_other_job` in `python`, and `TestAClaimOfAnEarlierReleaseIsStillItsCommands` in `internal/location`.

**Cost.** `internal/location` knows one argument of the join, since a program has no way to say which of its arguments are the same. A job that an earlier release began with `--codec snappy` still needs that flag, and one that this release begins with it is known to an earlier release only without it.
