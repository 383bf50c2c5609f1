# A dangling link was called a changed input

A symbolic link whose target had gone made every run fail with "the object has changed" and status 1, so schedulers tried again for nothing.

**How it showed.** An independent test left such a link in a table, as a cleaned cache does.

**Cause.** The link is listed on purpose, so that its rows are not lost silently. But a read took any missing file for one that had gone since the listing.

**Fix.** If the link itself is what was listed, the error says that its target is gone, and the job is refused.

**Cost.** None.

**Test.** `TestALinkWhoseTargetIsGoneRefusesItsTable`.
