# An empty page let an overwrite replace later work

If each listing began with an empty page, as S3's API allows, an `--overwrite` that was held up replaced a later command's output.

**Found by** an independent review of the operator's tools.

**Cause.** `WrittenBetween` asked for one page, and took an empty one for a missing key. The check of later work then took the location for emptied.

**Fix.** It follows empty pages, for as long as other listings do.

**Test.** `TestAnEmptyPageDoesNotHideWhenAKeyWasWritten`.
