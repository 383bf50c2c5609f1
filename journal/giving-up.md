# Two rules for giving up

## The problem

Every symptom had its own count, and each ended a job long before its `--round-timeout` of 20 minutes.

| Symptom | What ended the job |
|---|---|
| The store fails a worker | A minute of tries, then a replacement; three for one rank, or one for most |
| It fails the log | A minute for a save, three for other entries if workers had failed, and the timeout otherwise |
| It is silent | A resignation. The successor failed after a minute, unless a special exit status told it to wait |
| Deaths | Eleven of one rank in a round |
| Launches that bring nobody | Ten |
| Lost coordinators | Twenty in a row |

An independent review answered 503 to everything for 100 s. Healthy workers were replaced, and then the job failed. Meanwhile the one case that deserves a quick end, a step that is
killed for its memory, took eleven workers, and the message only guessed at the cause. And once rounds could be saved without a rank, every save reset every count.

## The rules

What is done to a job ends it only at the deadline. What its steps do is counted to three. `internal/coordinator/machine/giveup.go` has both.

### Where an outage is waited out

| Option | Why not, or why |
|---|---|
| Calls keep their minute, and the failures are not counted | A thousand workers would be replaced each minute, and lose their work |
| The step is run again in the same worker | It loses the work too, and a Python round would be redone on all ranks |
| Calls never end | Finding damage on MinIO and SeaweedFS depends on seeing a call fail. A wrong endpoint would take 20 minutes |
| **Calls take their patience from the context** | Chosen. The three operations that look for damage keep the minute inside, and are repeated as a whole. Patience begins with the store's first answer |

Only the last was built. A full disk counts as a denial, since it does not pass by itself. It [now gets a minute](bugs/moment-of-a-full-disk-fails-the-job.md) in a directory too.

The minute had a second use: it got rid of a process whose own way to the store was gone. From inside, that looks like an outage. So the coordinator compares, as it reads the log once a second anyway.
A worker that reaches no server during 60 answered reads is replaced. For the other direction we first meant to keep the old resignation after a silent minute. But the successor cannot take over in an outage, so all
workers would end 30 s later. Workers that wait for a save make no requests, so the coordinator asks three of them to make one.

### Whether a death was the step's fault

Without the count of deaths, a step that calls `os.Exit` would be launched for 20 minutes. To the coordinator it looks just like a worker that the platform has killed.

| Option | Why not, or why |
|---|---|
| Heartbeats carry the memory in use | They come every 400 ms, a step can fill a small worker in a tenth of that, and a healthy Go heap may stand at 85%. It says nothing of crashes |
| A parent process that reports its child's end | A second runtime in workers of 64 MiB |
| Synchronous invocations, whose reply names the cause | A connection for each worker, and no word that a launch was accepted |
| **Ask the platform afterwards** | Chosen. A lab host knows exactly. On Lambda we infer it: a connection that the worker's kernel closes before the deadline is a crash or a kill for memory |

A worker that ends by itself [says so first](bugs/paused-submitter-is-a-kill-for-memory-on-lambda.md). The inference has not been tried on AWS. It misses a worker whose connection is reset, which then counts as a plain death.

Plain deaths are no longer bounded in number, so their rate is. From a rank's eleventh, each delays the next launch by 0.1 s more, up to 5 s. A rank whose workers all die at once then uses under 300 in 20 minutes.

### What progress is

A round that may close ranks is saved even if its only work has killed its worker. It is **stalled** if it lost a worker and `Plan.Done` has not changed. The log says so, and the deadline does not move. That needs nothing from the program.

It is not enough for the counts. A join spreads left rows over up to 16 ranks, of which 15 succeed, so each try at a fatal row would look like progress. To count any three rounds in a row with an error would fail a large job
for unrelated ones. So the plan says `Retry`, and every rank then begins with the highest count that any has reached, since the work may have gone to any.

## What it gives

One run each, on a machine with a load of over 300. The outages last 100 s. Without one, these jobs take a few seconds.

| The store | From | The job took | Workers replaced |
|---|---|--:|--:|
| Answers 503 | The first upload | 106 s; it failed before | 0 |
| Answers 503 | Planning | 113 s | 0 |
| Answers 503 | A Python step's save | 104 s | 0 |
| Answers 500 | Publishing | 105 s | 0 |
| Hangs up | A save | 105 s | 0 |
| Is silent | Planning; the first upload; a save | 126; 107; 107 s | 0 |
| Is silent | Publishing | 113 s, with one takeover | 0 |
| Hangs up | The command's first request | Failed after 65 s | |
| Cannot be reached by any worker | The start | Failed after 68 s, and said so | |
| Cannot be reached by one worker | Round 3 | 69 s | 1 |

A step that fills its worker fails its job after three kills, in Go and in Python, also if the work changes rank. A join of 4,090 columns on four workers of 64 MiB failed after seven kills in all, within 5 s.

## What stays

- [The first roster's minute](bugs/four-deaths-before-the-first-hello.md), since a wrong `--advertise` must be told quickly.
- Links that deliver nothing through two generations of workers still fail the job. That is how a wrong MTU shows, and it may show only after some rounds.
- A directory's errors, such as `EIO`, count as the step's. A write that has failed there cannot be repeated. A mount that hangs is waited for.
- An object that the store fails on for ever, without saying that it is damaged, now holds a job until its deadline.

## A command that cannot tell

If the store does not answer the command's last look, and the job had committed or has a standby, "failed" may be false. Status 0 would be a guess, and a new status would break schedules that retry on 1, which is the right thing to do here too.
So the status stays 1, the reason begins with `cannot tell whether the job has succeeded`, and the report has `unsure`.

## An independent review

Joins of two workers ran behind a proxy, which failed every request from a chosen one on. One run each.

| Found | Before | Now |
|---|---|---|
| `--max-cost` did not hold while a save waited for the store, which used to be a minute at most | It ran to its timeout, for 74 s | Stopped after 20 s, as it is within a round |
| A silent outage that outlasts the workers makes the coordinator resign, and its successor had a whole timeout again | 187 s for a timeout of 100 | 103 s. The command knows when the round began, and ends the wait |

What held: Ctrl-C at six moments, with 503s and with silence, ended the command in 3 to 6 s, or 11 s after the commit. A denial at those moments ended it within 0.3 s, and a store that never answered after 66 s.

An elastic program that calls, puts, gets and discards a file in every round ran 24 drawn stories, half of them on versitygw: kills and freezes at a full quota, a takeover on an event such as a closing, and then
a resume on another number of workers, in 15 with an object deleted. Every output was exact, and no discarded file, upload or object stayed behind.

Joins whose workers or coordinators all kept dying, or whose workers never reached each other, ended within a second of their timeout.
