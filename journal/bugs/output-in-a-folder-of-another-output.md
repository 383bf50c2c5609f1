# An output in a folder of another added rows to it

A job could write to a plain folder of a finished output, and readers of that output then counted both jobs' rows.

**How it showed.** An independent review wrote a tenth of `joined` to `joined/sample`. A query of `joined` then counted 1,100 rows of 1,000. A backup that `cp -r` put in `joined/joined` doubled them.

**Cause.** A job looked above itself only through `name=value` directories. A reader passed any file that some `_SUCCESS` listed.

**Fix.** A new job is refused below a finished output, unless a hidden name lies between them or it is a commit to a table. Jobs and `verify` refuse an input whose search finds one output inside another. Each can still be read by its own name, and a job that is already there can still be resumed.

**Tries that failed.** We first looked above from `Begin`. A test's model of a bucket then had a real bucket opened, and a dry run would not have told of the refusal. We then looked above before anything else, which turned the refusal of S3 Express into a failure, and made requests for a job that could not even read its own location.

**Below an unfinished job.** We had first let such a job begin, since release 08eb69c1 did and a test relied on it. But the outer `_SUCCESS` then stood over both jobs' rows. It is now refused too. The inner job looks above itself once more after its claim, and the outer lists its location after its own, so one of two that begin at once sees the other. That test, of the uploads of a job below, now uses a hidden folder. `TestNoJobBeginsInAFolderOfAnUnfinishedJob` shows the rule.

**Cost.** A command reads its claims once more. The first job in a location then makes four requests for each directory above it.

**Test.** `TestNoJobBeginsInAFolderOfAFinishedOutput` in `internal/location`, and `TestAnOutputInAFolderOfAnotherAddsNoRowsToIt` in `test/endtoend`.
