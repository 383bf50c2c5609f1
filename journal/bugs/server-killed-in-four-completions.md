# If versitygw is killed during four completions of one upload, the job needs another location

**How it showed.** By reading the server's code, after [two deaths had been made harmless](server-killed-in-two-completions.md). Who found it was not recorded.

**Cause.** Each completion that is begun adds 46 characters or more to the name of the upload's directory, and a fifth would pass the 255 that a name may have. A completion that is merely slow uses one up for each coordinator that waits 30 s for it.

**Open.** The upload could be aborted under its longest id. But a completion that has read its parts and attributes lands all the same, and no reply tells a dead one from one that is stalled there. Going back past it could double rows, so the job fails instead.

**Test.** `TestGapAnUploadDoesNotSurviveFourDeathsOfItsServer` shows the gap. `TestAnUploadThatIsBeingCompletedIsNeverReportedLost` in `store` holds that no round is withdrawn.

**Cost.** None.

**Tries that failed.** We read the server's code again for a way round, and built nothing. No request renames an upload but a completion, and none makes its id shorter but a completion that fails and is alive to undo its own step. An object under the file's key does stop a stalled completion, which checks its condition once more at the end. But it stops it only while it is there, and readers would take it for a part of the output.

We then tried what it would take to upload the same bytes under the same key, so that either upload may land. S3 returns no byte of an unfinished upload, so the round would have to make them again. But two runs of one join on four workers, with no fault, had not one file in common: even their counts of rows differed. Other bytes under that key would not do, since the old upload could land first. A copy of every file until the commit would double the writes of every job on that server.
