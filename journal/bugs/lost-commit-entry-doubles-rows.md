# If the store lost the entry that commits, the last round's rows were published twice

**How it showed.** An independent review froze a coordinator that had published its files, and deleted the log's newest entry. Its successor ran the round again, and ended with status 0 and 90,000 rows for 60,000.

**Cause.** The round's first files were in no log, and any file with the job's id in its name was let stay.

**Fix.** After a takeover, a coordinator destroys every upload and file of the job that its log does not commit, and every staged `_SUCCESS`, before it publishes. On MinIO it learns of the uploads from the earlier coordinator's inventory. If the earlier `_SUCCESS` is there already, [it is left alone](lost-commit-entry-destroys-the-output.md). Every job also lists the location just before `_SUCCESS`, and compares that with the manifest.

**Test.** `TestALostCommitEntryDoublesNoRows`, which pauses the first coordinator at each request on both models, and `TestSuccessIsPublishedOnlyOverItsOwnList` in `internal/location`.

**Cost.** The listing follows the publishing of the files instead of running beside it. After a takeover there are about six more requests in a row.
