# A file that the store was slow to complete was taken for lost, and appeared under the `_SUCCESS` of its replacement

**How it showed.** An independent review stalled versitygw on one part for 40 s. After 13 s the job went back a round, published other files and ended with status 0. Then the old file landed, and its rows were there twice.

**Cause.** While versitygw completes an upload, it answers "done" to another completion and `NoSuchUpload` to an abort. `multipart.complete` reported an upload as gone if the object was still absent after a few looks, even when the store had not refused it.

**Fix.** An upload is gone only if the store refuses to complete it and the object is absent afterwards. "Done" with no object is waited for, and after a minute it is `ErrSilent`, on which no round is withdrawn. A server that is killed in the middle of a completion also says "done", for ever. So after 30 s the upload is completed again, under the id that versitygw gives it meanwhile: whichever request lands, it is the same object under the same name. `Discard` waits for such an upload too, and the next job [knows of it](slow-completion-in-an-emptied-location.md), though it is in no listing.

**Test.** `TestAnUploadThatIsBeingCompletedIsNeverReportedLost`, `TestACompletionThatItsServerDidNotLiveToFinishIsBegunAgain` and `TestDiscardDoesNotReturnWhileAnUploadMayStillLand` in `store`, and `TestAnEarlierJobsSlowCompletionDoesNotLandUnderTheNextSuccess` in `internal/location`. On versitygw itself, an upload that was left as a killed server leaves it was published after 31 s.

**Cost.** A job waits for the store instead of making the file again. A server that is killed during the second completion too has [an entry of its own](server-killed-in-two-completions.md).

**Tries that failed.** Asking to complete the second id whenever an upload seemed gone. The fault tests rightly objected to completions of uploads that no commit names, so the parts under that id are listed first.
