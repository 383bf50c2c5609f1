# `lockstep run` skipped a Go program's `Check`

`lockstep run` never called a Go program's `Check`, so a job that should have been refused ran, and with `--overwrite` replaced an output.

**Found by** an independent review of users' programs.

**Cause.** The command submitted a `Program` that had only a name. It also lost `Forecast`, so that `--max-cost` refused nothing beforehand; `Spellings`; and `Elastic`, so that a job over the quota was refused.

**Fix.** `Run` asks a job's `Executable` which fields its program has, and submits a stand-in whose functions start the executable and have it call the real ones. All that follows is the same code as for a program
in the caller's own process. An error keeps what decides between a refusal and a failure. An executable that crashes while it is asked fails the job.

| Option | Why not |
|---|---|
| The coordinator calls `Check` | That is after processes have started, and leaves the other fields |
| The executable submits the job itself | Every program would have to link the lab and the command's flags |
| One process that stays for all questions | A call that has timed out would hold up the next. A process for each question is simply killed |

**What is left.** An executable that was built with an earlier Lockstep cannot be asked, and runs as it did.

**Cost.** One more start of the executable for each job, and one for each call of those functions.

**Test.** `TestRunUsesEveryFieldOfAGoProgram`.
