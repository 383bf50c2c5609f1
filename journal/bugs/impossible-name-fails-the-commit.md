# An output file with a name that a directory cannot hold failed only when the job was published

**How it showed.** An independent review gave `Output` a suffix with a zero byte, and one of 250 letters. The job did all its work and then failed to publish, and so did every later run of it.

**Cause.** A staged file has an escaped name, cut into directories, so the real one was first tried in publishing.

**Fix.** Staging asks the file system whether it can hold each part of the name, so the step fails.

**Test.** `TestANameThatNoFileCanHaveFailsTheStepAndNotTheCommit`.

**Cost.** One `lstat` for each part of an output file's name.
