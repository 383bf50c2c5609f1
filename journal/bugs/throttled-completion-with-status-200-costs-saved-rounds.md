# A completion that was throttled with status 200 cost saved rounds

`SlowDown` in the body of a 200 made a job abort sound uploads, call them damaged, and run a saved round again.

**Found by** an independent test against S3's API reference, with a proxy that throttled completions for 75 s.

**Cause.** The SDK reports any error in the body of a 200 as status 500. `classify` was one switch of 38 branches, in which "500 to a completion" came before the codes. So `InvalidPart`, `NoSuchUpload` and `PreconditionFailed` were misread in the same way.

**Fix.** `classify` is a table of rules, and those that go by the code come first.

**Cost.** None.

**Test.** `TestAnErrorInTheBodyOfA200MeansWhatItsCodeSays` in `store/internal/s3store`.
