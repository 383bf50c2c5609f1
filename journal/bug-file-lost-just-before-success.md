# A visible file that is lost just before `_SUCCESS` appears goes unnoticed by the job

**How it showed.** Our own documents admitted it, for any loss after a coordinator had published its files.

**Cause.** No store can make `_SUCCESS` depend on other keys. A file can be lost after any look, however late.

**Open.** It is narrower: the job lists its files just before `_SUCCESS`, and makes one that has gone again. What remains cannot be told from a loss just after `_SUCCESS`, and `status`, `verify` and the same command name the file.

Three other items of [the same list](../docs/location.md#what-is-left-open) stay, and none gives a wrong answer. We reasoned about them and built nothing. A submitter that is paused before it has written anything cannot be told from one that was started later. A process that wakes and then dies leaves whatever it had just written, and only a later job can remove that. And MinIO lets an inventory be read only by completing its upload, which exposes it to an emptying; with more copies it takes more emptyings, but any number can be used up. The location is then refused, as `TestALocationThatIsEmptiedTwiceIsRightOrRefused` shows.

**Test.** `TestGapAFileCanGoJustBeforeSuccessAppears` in `internal/location` shows the gap, and `TestSuccessIsPublishedOnlyOverItsOwnList` holds what was closed.

**Cost.** One listing after the files have been published.
