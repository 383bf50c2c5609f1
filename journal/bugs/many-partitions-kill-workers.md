# Thousands of partitions in no order killed small workers

**How it showed.** An independent tester found that `--partition-by` on 5 million rows, each with a random one of 3,650 days, had two workers of 128 MiB killed for their memory 21 times. The job failed and left half a million staged files. Workers of 256 MiB died too.

**Cause.** When memory is short the fullest files are ended, here at about six rows each. Every ended file stayed in memory until the round's end, with its whole upload, and nothing counted them. A worker of 128 MiB died at 26,000 to 30,000 files.

**Fix.**

- A finished file keeps only what the checkpoint needs.
- A rank counts 3 KiB of its memory for each file of a round, and more for a long directory name. That is about 42,000 files with 128 MiB, more than such a worker could survive before, so a job that was exact still runs. Beyond that the job fails at once, with a sentence and no kill. Jobs just below the limit were exact with 64 and 128 MiB, and so were those with values of 210 characters.
- A resume with more memory keeps the round's plan, so the partitioned output now takes its part of what was added. The tester's job fails after 8 s with 128 MiB, and the same command with 512 MiB finishes it exactly, in 47,517 files.

**Open.** That job does not finish with 128 MiB. It would take more rounds, and about 800,000 files, but the planner does not know how many values a column has. The limit leaves the build table out, as it must if no job that ran is to be stopped, so a worker that is full already may still be killed: none was, with 500,000 build rows on two workers of 128 MiB. A large worker with over about 250,000 files in a round fails on the checkpoint's 64 MiB instead. With very long paths it takes fewer: 1 GiB admits about 124,000 files with paths of 700 bytes, which alone are 83 MiB. `TestGapTheLimitOnARanksFilesIgnoresTheBuildTableAndTheCheckpoint` shows that the limit admits them.

**Tries that failed.** With only the uploads freed, a worker died at about 97,000 files. With only the limit, a resume with 512 MiB wrote files as small as before, and failed again.

**Tests.** `TestAFinishedFileKeepsNoUploadAndCountsOnlyIfItIsCommitted` in `internal/worker`, `TestARankEndsNoMoreFilesThanItsMemoryCanName` in `internal/hive`, and `TestAPartitionedOutputUsesTheMemoryThatAResumeAdds` in `join/internal/exec`. `test/known/testdata/many-partitions-fail-small-workers.py` shows what is open.

**Cost.** A round's plan has one more number, `PlannedFor`. A plan without it runs as before. The failed job's staged files stay until it is resumed or overwritten.

**Closed.** At a quarter of the limit, the step is given up and its rows are sorted by partition. The script's job is now a shape of `TestNoWorkerIsKilledForItsMemory`. See [the review of spilling](../spilling-reviewed.md).
