# Giving files one schema took room for three outputs

While a Python job's files were rewritten, its location held three times the output, where the documents asked for twice.

**Found by** an independent test of the fixes to users' programs, which watched the location's size.

**Cause.** The files that a plan discards were destroyed only at publishing. So they lay beside [their copies](polars-cannot-read-a-programs-output.md) and their replacements.

**Fix.** Once a plan that discards all files is in the log, the coordinator destroys them, while the next round runs. That is safe because a rollback into those rounds goes back to the first of them. It also helps a join that begins anew.

**What is left.** If the coordinator dies just then, or the store fails the request, the files stay until publishing. And every Python job still uploads its output twice. We built none of these other ways:

| Option | Why not |
|---|---|
| Write only the copies, and stage all files at the end | Also uploads twice, and adds a download and rounds to every job |
| Keep the copies on the workers | They die with them |
| Read the staged files | S3 cannot read the parts of an unfinished upload |
| Have the store copy a working file to its name | Would be cheaper, but is a second way to publish, with checksums and fences of its own |

**Cost.** A file that was discarded is asked to go a second time at publishing, which is a request or two.

**Test.** `test_files_that_are_being_rewritten_give_up_their_room`.
