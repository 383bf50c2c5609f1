# A redo cost every worker that was writing files

In a directory, one death in a round that is redone had all other workers replaced, and three deaths failed the job.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** The coordinator [removes a given-up attempt's files](full-disk-is-kept-full-by-its-own-job.md) as soon as the log has ended it, before the workers hear of that. Each then reported a lost upload, which counted as an error of its rank.

**Fix.** A lost upload is ignored if its attempt is over, as a request for a redo already was. The worker is about to get the next attempt.

**Not chosen.** To remove the files after the workers have been told. A slow one would still meet it.

**Cost.** None.

**Test.** `TestAnUploadOfAnAttemptThatIsOverMayBeLost` in `internal/coordinator`.
