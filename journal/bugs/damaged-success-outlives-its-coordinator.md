# A damaged `_SUCCESS` stayed if its coordinator died, and the job could not be finished

**How it showed.** An independent review flipped one bit of a visible `_SUCCESS`, and ran the command again. Depending on the bit it was refused, failed for a log that had lost its end, or reported success over a wrong total of rows.

**Cause.** Only the coordinator that had published it knew it for the job's own, and others compared only the job's id and the files that it listed.

**Fix.** The log decides its every byte. One that has the right size and other bytes, and stands over exactly the committed files, counts as the job's and as damaged. Whoever takes over or resumes removes it, hashes the files and publishes it again.

**Test.** `TestWhoeverResumesAJobReplacesItsDamagedSuccess` in `internal/location`.

**Review.** A coordinator that found `_SUCCESS` there only as it published its own still compared just the id and the files. It now replaces a damaged one too: `TestAFasterCoordinatorsDamagedSuccessIsReplaced`.

**Cost.** The manifest is encoded again when a finished job is looked at.
