# An independent review: the promises, a checker, and what the fault runs found

The reviewer wrote none of the system and fixed none of it. [test/PROMISES.md](../test/PROMISES.md) is
the list of what is promised, with the rule or run that judges each item.
[docs/faults.md](../docs/faults.md) has the commands and the results. Every time here was taken on one
32-core machine that others were using too, at load averages from 100 to 900.

Outcomes and tests' names are as they stood at each review. Of the findings that are called open there, [13](bugs/status-misreports-a-finished-job.md), 20, 21 and 22 have been fixed.
In 12 the job now waits for the place, and that and 19 are [known to be weak](past-fault-runs.md#known-to-be-weak). What is left of 27 is [a known issue](bugs/healthy_workers_replaced.md). 17 was seen once.

## How to judge a record without a clock

The record has to come from many machines whose clocks may be an hour apart, and some of those machines
are destroyed. There were three ways to order it.

| Option | Why, or why not |
|---|---|
| Sort all events by time | Wrong as soon as one clock is off |
| Vector clocks in every frame | The system would carry them only for its checker, and would be vouching for its own order |
| Use the orders that exist already | Chosen. One process's events are in order, the log is in order, and one file has one clock |

So the log is the spine. Each checkpoint in it is traced back to the `finished` event of the worker that
made it, and each `saved` event forward to an entry. Only the proxy's own clock says whether bytes were
stored before a save was sent. The price is that two events on different machines are never compared by
time: there, promise 3 rests on "begun only once opened, opened only once saved".

A checker that sees nothing passes. So each rule counts the facts that it looked at, and a clean run
fails if any count is zero. A fault that never lands passes too, so a run fails unless its faults are in
the record.

## Checking the checker

It catches each of 44 doctored records under the rule meant for it. It was also given eight builds of
the real system, broken on purpose:

| Broken | Seen as |
|---|---|
| The log is written without create-once | log: a dead coordinator's late save overwrote its successor's entry |
| The log's write is not waited for | barrier, publication |
| A checkpoint's write is not waited for | durability |
| `_SUCCESS` does not wait for the files | manifest |
| A rank is given a second holder | holder |
| The clean-up takes the log too | manifest |
| A checkpoint's hash is not checked | DuckDB: one flipped bit in each changed values, with the row count right |
| The exchange takes a replaced worker's frames | **Missed** in the one run tried, probably because the mesh closes the old link first. [Other tests](broken-on-purpose.md) catch it |

## Findings

No run of the unbroken system gave a wrong answer or broke one of the five promises. What was found cost
time, failed a job that could have finished, or misled.

| | What happened | Found by | Outcome |
|---|---|---|---|
| 0 | A batch from a replaced worker would not have been recorded if that worker had been heard earlier in the attempt, which is the very case of promise 4 | Reading | Fixed. `--exchange store` still records no `used` events |
| 1 | A worker cut off from its peers before the first barrier stalled the job for good. With no stream open, nobody was waiting for an answer | `cut-off-before-the-mesh`, still stuck at 180 s | Fixed: the wait for links is bounded |
| 2 | With the store full, the job took over 3 minutes and 16 replacements and had still not failed | `disk-fills` | Fixed: it fails once most ranks have, in about 75 s |
| 3 | Interrupted then, it said that 0 rounds were saved, when 3 were | The same | Fixed |
| 4 | With no rendezvous, the reason for failing did not mention it | `the-rendezvous-never-answers` | Fixed |
| 5 | **Slow links were taken for cut ones.** At 2 Mbit/s, with no fault at all, 19 healthy workers were replaced in 150 s and the build round was never saved. Answers queued behind data | The first long run, stopped after 280 s | Fixed: a worker is replaced only if neither end has moved a byte. `links-too-slow-to-answer-on` was added |
| 6 | A coordinator whose outgoing packets were dropped still heard its workers, so it evicted them all and failed the job | `coordinator-cut-off-one-way` | Fixed: it resigns |
| 7 | A coordinator cut off from the store failed the job, although another could have finished it | `coordinator-cut-off-from-the-store` | Fixed: it resigns. This run had passed before only because the delay behind finding 3 made the coordinator look dead |
| 8 | After an address was reused, replacements were evicted as cut off, up to five in a row, which cost 40 s | The slowest of the random runs, seeds 1032 and 5022, both exact | Fixed. In part it was the lab, which gave one address to two heirs |
| 9 | After a coordinator died during the launch, the report counted first workers as replacements: 201 for two deaths | Seed 9001, 200 workers | Fixed: the same seed on 32 workers counts 2 |
| 10 | **A lifetime that is short for the work.** With 9 s lives on four loaded cores, the build round did not fit, and whole generations died at the cap: 144 and 160 s, against 63 s alone. Nothing shrinks a round once it is planned | `a-job-outlives-its-workers` | **Eased.** A smaller first round ended the deaths in the build, but the run then *failed* twice, unfinished at 180 s (`3abbdb5`, `2e6d35c`): 41 and 47 rounds, 272 and 312 handovers. A new worker's loading counted as slow work, which shrank the next round. With that left out (`06ba7d4`) it passed once, in 152 s, under less load. On all 32 cores it takes about 75 s |
| 11 | On a full 2 Mbit/s link, a healthy worker is now and then taken for frozen | Once in each of two half-hour runs | **Perhaps fixed** by `62430ef`, which excuses four round trips of silence. It cost one replacement each time. See [the last check](#the-last-check) |

The fixed runs found seven of these, and the campaign found none by failing. Its faults all heal within
6 s, so a system that merely waits will pass it. That is why there are also runs whose faults never heal,
and why slow runs keep their records even when they are exact.

## The reviewer's own mistakes

The first two corrections, and that of `input-changes`, were each read by a second reader and found as strict.
So was one change to a test from outside this review: the simulator's heartbeats now say `Registered`.

- The first set of 64 fixed runs had 11 failures. Three were findings 1, 2 and 4. Seven were the
  checker's: it counted a round's checkpoints from the `opened` event, but a new coordinator accepts
  survivors' checkpoints before it opens the round. It now counts them by turn, and still wants all.
- The eleventh waited for an event that need not come, so one of its faults never landed. A kill was added
  that forces the event.
- A wrong guess: that a replaced worker who reaches the next coordinator first would get its checkpoint
  saved. The run `a-replaced-worker-finds-the-next-coordinator-first` does get it accepted, but it is
  thrown out as soon as a survivor tells of the replacement.
- `input-changes` failed once, with exit status 0 and the right answer for the old input. It made the new
  input while the coordinator was frozen, and on a loaded machine a second coordinator finished the job in
  the meantime, or so the record suggests. The new input is now made first.
- `checkpoint-corrupt` failed once, with `make test` running beside the campaign: the job committed, with
  nothing harmed, before the test had killed it. Between the event and the kill the test read the state of
  every process on the machine, and the job had 1.3 s to go; that this was the delay is likely, not proven.
  It now asks the kernel for the command's children alone. The scenario and its checks are unchanged.
  The last check's reviewer read the change (`8a6dc20`) and the failed run's record, and found it as strict: it
  finds the same processes, and a late kill still fails the test. All 69 fixed runs then passed, in one try.
  It needs a kernel built with `CONFIG_PROC_CHILDREN`.
- The long run was first sized at 20M rows and 40 rounds, which needs about 70 minutes at 2 Mbit/s, and
  the harness gives up at 60. It was halved, with the same limits and conditions for passing. The second
  reader agreed only if the original, which had shown finding 5, was also left to finish. The reviewer
  missed that and stopped it after 1,845 s, with 15 rounds saved and no violation in its record. It was
  started again unchanged at `3abbdb5`, and **[did not finish](../bench/results/faults-long-run-20m.json)**: the harness interrupted it at
  60 minutes, with 36 rounds saved and 19.4M of 23M rows read, and about 11 minutes to go by its own estimate. Its 56
  replacements were all handovers, and 19,256 facts were checked with no violation. With no output, there was
  nothing to compare with DuckDB. It was not resumed or run again.

## Tried once, by hand

- A real full disk, on a 50 MB tmpfs: the job failed in 0.5 s with the reason, and resumed to a verified
  result once there was room.
- No random run ever made a round start again, because the join sizes its rounds to what a rank can
  keep. An all-to-all of 300 MiB on workers of 256 MiB, with one killed, did, on both topologies, and
  passed. So did the runs with `--recovery round`.
- The PageRank example with 20 kills, on five seeds, wrote the same bytes as without.

## Outcome of the first check

Two campaigns of 100 runs, 283 harsher runs and the half-hour run were all exact and unattended. All 69
fixed runs passed at `52c03a1`, and on four cores at `5f93bdc`. `make review` repeats the check.

## The last check

After the last change to the code, `de6b7fe`, another reviewer who had written none of it repeated the check
from a fresh clone, and read the documents again for promises that no run judged. There were fourteen, which were
added to [the list](../test/PROMISES.md).

`make review` passed at the first try: 69 fixed runs, a campaign of 100 on new seeds, and 70 runs whose faults
never heal, all exact and unattended. The 70 have the same seeds as before.

**The repeat hardly touched the last change.** That change makes a sender wait once 16 windows are
undelivered. A build that counted those waits saw none in a clean job of the fixed runs' size, nor in one of
the campaign's: their rounds are too small. With `--window 32KiB`, 6 workers and 4M rows it saw 3,094. So a
further campaign was run with those: 40 runs with 12 faults drawn for each, all exact. Ask of any repeat whether it reaches what was changed.

**The long run** was exact after 1,762 s, with 24 handovers and no healthy worker taken for frozen. That does
not show that finding 11 is fixed. It had come about once in half an hour, and the 20M-row run, which lacked
the fix, went nearly twice as long without it.

**By hand**, once each. The joins were of 1M rows on 8 workers. Every one that finished passed `lockstep verify`,
and the checker too, unless its log had been tampered with.

| Done | Seen |
|---|---|
| A standby waits through a clean job | It takes nothing over, and ends 3 s after the job |
| `join` and its coordinator are killed, and three workers | The standby is in charge in about 4 s, and replaces only those three |
| The coordinator is frozen, so that `join` and the standby both may take over | Only `join`'s does |
| `join` and its coordinator are frozen, and wake after the standby has saved a round | The old one is fenced. `join` exits with 1 and points to `lockstep status`; the job succeeds |
| The first of two rendezvous is killed, or frozen, and then four workers | Four replacements, all bytes direct |
| `join` and its coordinator are killed, with no standby | All workers have gone in 31 s. The job resumes, on the grid |
| Three invocations are swallowed | They are made again |
| Two kills, a silent one, a flush and a freeze; three workers to a gateway, or `--require-direct` | Four replacements each time |
| A quota of exactly 8, lives of 12 s and a silent kill | 15 handovers and one other replacement |
| A log entry is altered or cut short; the first or a middle one is removed | The job fails and names it |
| A job is resumed with other flags | Refused for the four that must not change; exact with another memory, topology, exchange, NAT or link rate |
| An all-to-all of 128 MiB a rank on 6 workers: four killed; four frozen; a flush and a silent kill; one cut off from its peers; a kill when sends no longer fit | All finish, replacing only the victims. The last redoes its round |

The first try at tampering with the log was the reviewer's mistake: its kill came after the commit. Those
jobs were refused or failed, and the check was made again on unfinished ones.

| | What happened | Outcome |
|---|---|---|
| 12 | **A frozen worker and no spare concurrency.** It is evicted in 3 s but keeps its place in the quota, so its replacement is throttled, and after a minute the job fails with that reason. It resumed to the exact result | **Open.** [lambda.md](../docs/lambda.md) said that no spare is needed, and now says to leave some |
| 13 | After a takeover, `lockstep status` gave 10.3 s for a job of 7.8 s. The log counts each such gap as 5.5 s. `--report` was right | **Open**, and listed as a limit |
| 14 | With the log's newest entry removed, the job did that round again and was exact, where [protocol.md](../docs/protocol.md) said that it fails. The checker did object. With an earlier entry removed, `lockstep status` reads only as far as the gap | Nothing can tell that entry from one never written. The document is corrected |

## A second review: the lookup plan, the new writer, and rewritten tests

The reviewer wrote none of this code. **No wrong answer was found.**

**Answers.** `test/interop/test_large.py` draws tables of up to 3M rows: 28 flat types, lists and structs, NULLs in
runs, NaN, integers whose differences overflow, columns whose variety changes in mid-chunk, files whose schemas differ,
and nine sorts of key. Each seed is joined by both plans, with drawn workers, memory, rounds, codec and compression.
pyarrow, DuckDB and Polars must all read the expected bits, and each chunk's minimum, maximum and count of NULLs must be
those of its values. All 490 seeds passed. A build with counters showed what the last 250 reached: dictionaries of
262,144 entries, falling back to plain and to deltas, row groups of a million rows and full regrouping windows. Several
passes came only once, so 150 of those seeds ran with a few megabytes for the lookup, where passes and rounds that are
given up are common. No dictionary was filled by its bytes. The tests of `columnar`, `join/internal/key` and `join/internal/index` also pass on emulated arm64,
where the bit packing is other code.

**Answers and the order of arrival.** 40 lookups with repeated build keys and compression on had three lots of workers
killed in their one joining round, at times 60 ms apart, finished ranks included. All were exact and none was redone.
Such runs are now fixed scenarios. With the sorting of arrivals taken out, both that were tried fail.

**Fault runs had lost a plan.** Once `auto` chose the lookup, no fault run shuffled, and none had a job of one round.
Every scenario passed with `-plan shuffle` at the first try, as did a campaign of 22 small jobs with drawn plans and rounds.
One new scenario failed at first through the reviewer's mistake: two of its faults had the same victim.

| Rewritten test | Verdict |
|---|---|
| A changed input is refused on resuming; the paths of checkpoints; the standby; tickets in `server_test.go`; a late worker of an earlier launch; a replayed ticket; `plan_test.go` | As strict or stricter |
| Noting the output only once there is a claim | Weaker for every job, to suit a few. Now only where a location is shared |
| The checker's new layout | A file or checkpoint without the job's id escaped the rule on barriers. Now it is a violation |
| Reading ahead | As strict, but it had always compared base names, which both tables share. Now whole keys |
| A long transfer is left alone | Its pauses had shrunk from 1 s to 0.1 s. One with pauses of 1 s is now hedged, by design; a test requires that it is never given up |
| A stuck request is sent again sooner | It went from one connection to six. It holds with two, which is enough, since uploads get only half |
| A claim without proof | The eviction now takes 12 s, and the test would have waited for ever. Bounded |
| The simulator's deaf worker | All four new faults cut both ways. In half of the worlds a worker that is cut off is again heard |
| A seed draws every kind of fault | It no longer tried the default list. Now both |
| Skewed keys are spread | It had been pinned to the shuffle. Now `auto` too, on unsorted tables. **On a sorted table `auto` keeps the order, and a key that is heavy in the build table then gave one rank 1.95 times the mean** |
| Resuming from checkpoints | It had come to run the lookup alone. Now both plans |
| Mutants | 27 of 28 were caught. The other no longer compiled, and is caught now that it does |

**Memory.** A lookup that was forced on a key with 2M build rows, on workers of 128 MiB, failed for want of memory:
each pass left its row group writers with the file until that closed. `auto` shuffles there, and succeeded.

The scenarios that damage a stopped job's files now have the lab freeze the coordinator before they kill the job, which
could otherwise finish first. That is as strict. `everything-killed` still has the race, if the test wakes seconds late.

## A third review: the new ways of recovering, together

The reviewer wrote none of the code under review. Unlike the earlier ones it fixed what it found, so the two changes to
`internal/coordinator/straggler` and the rewritten tests below still need another reader. [The counts](past-fault-runs.md#earlier-checks) are with the
other runs. **No run gave a wrong answer or broke one of the five promises.**

**Promises that nothing judged.** The checker could not judge `--overwrite` at all, since it forbade every deletion; it now has a rule for
their order. No real job of one round had its location reused, although that is the default. No fault run gave a build up. Each now has runs, and
`combined-*` put one recovery inside another. Four promises have only unit tests, and were added to [the list](../test/PROMISES.md).

| | What happened | Found by | Outcome |
|---|---|---|---|
| 15 | **With every link at 1 Mbit/s, a healthy worker was replaced as a straggler**, in about one shuffle in four. A link that waited to retransmit showed no bytes for three samples | `links-too-slow-to-answer-on` with `-plan shuffle`, which CI did not run | [Fixed](stragglers.md), and now in CI |
| 16 | After that fix it still happened in 2 runs of 38, at the moment that the links turned slow. The peers' samples were a second late | Repeating the run to test the fix | Fixed: none in 60 |
| 17 | A link of 2 Mbit/s took 12 s to be found, on the grid under the model of AWS | `combined-deaths-on-the-grid-in-the-cloud`, once | **Open**, and not explained. It cost only time |

The first guess at finding 15 was that capacities had gone stale again. A log of the samples showed that they had not.

**Scripts that raced their jobs.** Besides `everything-killed`, the job could end before the script acted in `interrupted`, `an-output-in-use`, `input-changes`,
`disk-fills`, `*-after-the-clean-up`, `workers-wake-to-find-themselves-replaced`, `a-replaced-worker-finds-*` and the test of SIGTERM. Freezing the coordinator,
as the runs that damage files did, holds a job only until another takes over. A frozen worker with no spare place in the quota holds it for as long as need be,
and a prompt script still acts in the same instant as before. Where the proxy or the lab can do the harm itself, it now does. All the scenarios that wait for
an event to act on pass with `-lag 6s`. The lab's own faults can still land late, and the scenario then fails and says so.

Hedging had quietly weakened `a-save-arrives-after-a-takeover`: only the first try of the save was held, so its hedge could be on time. Now all are held.

| Changed test | Verdict |
|---|---|
| `test/reuse` with `--rounds 2` | As strict, but it left the job of one round out. Now both |
| `TestAWorkerKilledInMidShuffleIsReplaced` | Stricter: both plans |
| The hold in the runs that damage files | As strict, but it lasted 3 s. Replaced |
| `checkpoint-*`, `staged-file-*`, and what was `TestDamageIsNeverUsed` | Stricter. A failure used to pass, and now the rollback must be seen |
| The checker's rules for rollback | Sound, but after any commit an unfinished job could show files that no commit had named. Now it cannot |
| `TestAJobThatGetsNowhereEnds`, with 30 s | As strict. It now also requires that the job does not end sooner |
| Handing over together | As strict, for the new design: a young worker stays, and nobody is launched before the old one has gone |
| The sizes of rounds | Looser by design, but it allowed 80% of a life where the planner promises 75%. Now 75% |
| `TestABrokenConnectionIsNotADeath` | It accepted an early launch without asking what became of it. Now that worker must be turned away |
| `TestASilentWorkerAndAFrozenOneAreFoundInThreeSeconds` | As strict: the same verdicts by the same time |
| Corking in the simulator | Weaker. Every operation was corked and then uncorked, so neither a plain send nor a cork that only time lifts was tried. Now all three |
| The second review's changes: noting the output, the job's id, whole keys, the one-way cut-off, `call_test.go` | As strict or stricter |
| `--plan lookup` in the fixed scenarios | Weaker in CI, where 14 now also shuffle. The others do only in `make review`, which is how finding 15 was missed |
| A kill in a build that overflows, with rows of 200 KiB | The key has as many bytes as before, but nothing checked that a build was given up. Now it does |
| Cells of 3 MiB, with 256 MiB instead of 128 | Weaker, because the limit there is now 1.3 MiB. Cells of 1 MiB are joined in 128 MiB |
| Resuming with 2 GiB instead of 256 MiB | As strict for what it tests, which is the resuming |

**The reviewer's mistakes.** Two new runs failed at first, both with exact output. One waited for an eviction in a round that need not have one.
The other held a request and not its hedge, so the coordinator had finished before it was frozen.

## The repeat after the last fixes did not finish

It shared 32 cores with the simulator and a run of the race detector, the load passed 300, and it was stopped after 380 s with no verdict on most scenarios.
**The whole check is still owed.** Three scenarios had failed: `a-job-outlives-its-workers`, `a-round-outlasts-its-workers` and
`combined-a-rollback-over-a-round-that-was-planned-again`. Their workers live for 9 s, and each job gave up when its survey had outlasted them four times.
`all-workers-killed` finished its job, but its test did not end.

In the one record that I read, reads of 64 KiB took up to 6 s. To tell overload from a regression I ran those four once, unchanged, at a load of about 50,
and they passed. That points to overload, but does not clear the failures. A job whose survey cannot fit in a life has nothing smaller to try, and fails.

The reviewer also read the tests that had changed, and found two things.

- `combined-deaths-on-the-grid-in-the-cloud` had lost its finished rank that vanishes, when that fault was moved to the round's beginning.
  A new scenario has such a rank again. Nobody else has read it yet.
- A sample taken while heartbeats are late counts as fast, and is not skipped. So it erases evidence against a slow link, and may be why one takes 12 s to find.

### What became of those failures

Someone who wrote none of that code followed them up.

**The three with short lives** were reproduced on one core, and the sample [now shrinks](short-lives.md#a-sample-that-is-too-long). With 40 workers on
that core one job still fails, and says that its workers' lives are too short.

That run also showed a mistake in two of the tests. They picked the files to stall and to lose by round and attempt number, and both numbers change
once an earlier round has been planned again. `combined-a-rollback-over-a-round-that-was-planned-again` then lost nothing and failed with an exact output, and
`a-round-outlasts-its-workers` would have stalled nothing. They now aim at the first two probe rounds, whatever their numbers, which on a quiet machine are the
same files as before. Their limits and assertions are unchanged. **That change needs another reader.**

**The stall was in the test, and was not one scenario's.** The run had left 46 outputs behind, and 46 of DuckDB's spill directories: every job that had ended in
its last five minutes was still being compared with DuckDB. DuckDB has the C library trim the heap of the whole process, which each open database makes
larger. One digest made 1,715 calls of `madvise`, and four at once made 55,128, each of which interrupts the process's other cores.

| Digests of one output, at once on four busy cores | Until the last ended |
|---|---|
| 1 | 0.7 s |
| 4 | 2.1 s |
| 16 | 11 s |
| 46 | Stopped at 100 s |
| 46, with one thread each instead of eight | Stopped at 60 s |
| 46, one database at a time | 22 s |

Each job that ended made the others' comparisons slower, so the test never caught up. Its 368 threads may also have been much of the load that failed the other
three. A test process then opened one database at a time, which made the end-to-end tests wait for each other for over nine minutes. With five it was
no better, and a debugger showed all five in `malloc_trim`. `test/duck` now defines that function to do nothing, which is the cure that we should have looked for first.

**`combined-a-finished-rank-vanishes-on-the-grid-in-the-cloud` was not as strict** as the scenario whose fault it restored. There the coordinator was
killed as it evicted the finished rank, so its successor had to find the loss again. The new scenario left the coordinator alone, and the older one now kills it only
over a rank that has not finished. So no run had both. The new one now kills the coordinator at that eviction, in whichever round it falls. (My first try aimed at the second eviction for silence, and in one run hit an earlier one.) **That needs another
reader too.** Like the original, it does not ensure that the checkpoint was accepted before its worker vanished; it was in the records that I read.

**One more failure.** `a-straggler-short-of-cpu` failed in 2 runs of 17, at a load of about 50, with exact output. The slow worker sent no heartbeat for 3 s, so
it was replaced as frozen and not as a straggler. That is open.

## A fourth review: every kind of join

The reviewer wrote none of the code under review, and changed none of it. [The counts](past-fault-runs.md#the-check-before-the-redesign) are with the other runs.

**What no run reached.** The fault runs had gained the kinds of join, but only on the benchmark's tables, which have no NULL key and no heavy build key. So no worker had
died with a notice in flight. No fault run had chosen columns, a key of two columns, a cached share or the new rule for lossy links.
And a match flag is the first state whose loss the planner cannot see: its receipts count decisions, and a wrong decision counts like a right one.

There were two ways to reach these. More fixed scenarios would each try one combination. [Drawn jobs](past-fault-runs.md#drawn-jobs) try
many, but are too slow for `make test`, and pass just as well if they miss their aim. We wrote both, and broke the system on purpose to see what they reach.

| Broken | Seen by |
|---|---|
| A replacement does not load the match flags | 7 of 8 drawn jobs. All ended with exit status 0. In some only the report's count was wrong |
| No notice of a probe key is sent | 2 of 8 |
| No notice of a build key is sent | **None of 8.** A key with many rows has some in every line of its grid. Keys with one large row were added, and then 3 of the 3 jobs tried that had them failed |
| A worker that replayed takes its flags for complete | None, rightly: the runtime drops what a step cached after a replay |
| A bit is flipped in the share's cache | The new fixed scenario |

**Before the last check**, 314 drawn jobs were all exact, at `ced4afa`, `670aa99` and `cbae6e7`. The 290 that were counted had 1,689 faults, 2,184 replacements, 167 replays,
114 rollbacks and 15 builds given up. A dozen of the 314 belong to a batch that was stopped because it had stalled in DuckDB, as described above.
The slowest that was noticed took 102 s and 73 replacements, with lives of 15 s and `--recovery round`; it was not looked into.

**At the edges**, 293 joins through the Python package gave DuckDB's rows: full joins on 155 pairs of key types, required nested columns padded with NULL,
empty tables, and datasets and Delta tables with odd partition values and file names. A job was never taken for one with other keys, columns, declared types or partition values.

| | What happened | Outcome |
|---|---|---|
| 18 | [production.md](../docs/production.md) let `--plan` change when a job is resumed, and the command refuses that | The page is corrected. A job that fails and suggests `--plan shuffle` needs `--overwrite` with it, and does not say so |
| 19 | `a-straggler-short-of-cpu` failed in the last check, by shuffle, at a load of about 180. Its worker was evicted as frozen 2.8 s after it was throttled, although the lab's pauses were now short | **Open.** The output was exact. Our guess is that the worker, which gets under a millisecond between pauses, is not scheduled in it |
| 20 | One run of `TestReuse` failed with a refusal. Three of the old job's uploads, sent before it was paused, took the server over 300 ms, and the test waits 100 ms before it empties the location | **Open**, and the test's mistake: the refusal was right |

| Changed test | Verdict |
|---|---|
| The scenarios with short lives aim at no fixed round (`d5093fa`) | As strict. The same files are stalled and lost on a quiet machine. The sample's scenario is stricter: it counts only rounds redone for being too long |
| The coordinator is killed at the finished rank's eviction (`5488b66`) | Stricter: the same three faults, and a takeover is required. The kill comes from the script, so some milliseconds after the eviction |
| The lab pauses a throttled worker for at most 0.5 s (`ecdcb84`) | As strict: `a-straggler-short-of-cpu` still wants one eviction, of that rank, for that reason. A late lab now lets the worker run more, which makes it harder to find. It did not end the failure: see finding 19 |
| `internal/location` runs without the race detector (the same commit) | Weaker, a little. That code meets the detector only through the root package's tests |
| `TestRunStartsALabOfRealProcesses` with 1 GiB (`bbcbcea`) | The assertions are the same. It no longer has a worker that asks for huge pages, so that path does not meet the race detector. The campaign's workers take it, with deaths |
| The refusal that names "workers" is of `--workers 0` | As strict. Leaving the flag out now means `auto`, which `TestADryRunSaysWhatARunThenDoes` runs |
| `testdata/stubborn` | Stricter: it fails if the step that it waits for never begins |
| All else in `test/faults` since `6fb48c8` | Renames and new scenarios. No limit, time or seed has changed |

The review's own additions need another reader. It changed no scenario, but gave `holdUploadsOfRank5` a parameter, and makes the shared tables only for those that join them.

## A fifth review: rows that change rank

**Problem.** A rank may now leave its probe rows, and abandon its sends. The totals of such a round need not agree, so the checker had to lose a rule or find a narrower one.

| Option | |
|---|---|
| Skip the totals of a round with an abandoned checkpoint, as the coordinator does | Blind in every round in which a rank had no room |
| Excuse them only if that rank had two workers | Our first try, and wrong: a rank that abandons ignores the empty answers, which count in the digest |
| **Excuse the digest; and the batches and bytes only if it had two workers** | Holds in every run |

The new rule *coverage* adds up the probe rows from the plans and reports in the log. The rule *read-ahead* had taken the new plans for another program's,
and checked nothing; `nothing-goes-wrong` requires that every rule checks something.

[The new scenarios](past-fault-runs.md#rows-that-change-rank) were tried on a system broken on purpose. With owners that decide before they have heard every rank, 12 of 12 failed.
With files not named by their first row, all 7 with a sorted table did.

| | What happened | Outcome |
|---|---|---|
| 20 | `TestReuse` gave the store 100 ms | It now also waits until the store has answered all that it had begun |
| 21 | `a-straggler-on-a-lossy-link`: nobody was replaced, and healthy ranks that waited for the lossy one's answers left their rows as late | **Open**: failed in 3 of 4 runs |
| 22 | `mappings-flushed`: three or four healthy workers were replaced. A write on a dead idle connection took 6 s to be sent again, which is over the patience | **Open**: failed in 4 of 5 runs, by both plans |
| 23 | In a right or full join, a late rank cannot leave its build rows without a partner. With its uploads stalled it held the job for 17 s | Exact, but slow |

No run gave a wrong answer. These tests were changed by others:

| Changed test | Verdict |
|---|---|
| The simulator's `Resumed`, and the coordinator's harnesses | As strict, and now as the coordinator writes it. With the old flag every simulated takeover would have barred the survivors |
| `TestWaitsHaveTheMeasuredShape` | As strict: three measured percentiles for two of the model's own, and the stalls have their own test |
| `TestAStuckRequestIsHedgedHoweverManyWereBeforeIt`, 2 s for 250 ms | Weaker, and partly mended: 250 ms holds again for a burst of three, and for any number 2 s apart. Beyond that the token bucket is the design |
| The three tests of the hurry, and that of few downloads on a slow link | Their mechanisms are gone. No test now bounds the wait for a stuck last part on a store that is usually slow |
| The conformance skips | Only on the new servers, so nothing is lost. Publishing at once is not judged on LocalStack, nor damage on either |
| `mostSteps`, 80 to 100 | Needed: on MinIO a job makes over 80 requests. A test now holds it to its comment. A seed draws other pauses than before |
| `s3/sweep` and `s3/tidy` | Weaker, and mended. Only the listing of `_SUCCESS` was held, so the old job no longer listed the new one's files. All three listings are held now |
| The helpers of `test_large.py` | Stricter: four readers, in the files' order, and `verify`. Only DuckDB's reading is compared with the expected rows, and the others with DuckDB's. The seeds draw other tables |
| The planner's cases "keys were sent" and "answers were sent" | Dropped when those checks moved to the executor. `TestALookupFailsUnlessEveryKeyAndAnswerArrives` restores them |
| The sample's size, heavy keys' weights and refusals | Moved, and as strict |
| The time left is unknown until the second probe round | As strict, but for the number of build rounds, which it no longer fixes at two |
| A slow rank gets less; answers in several passes; the cache; an owner that is asked for too much | Their mechanisms are gone. The new tests want the exact rounds, the last only its first two. A job that used to fail must now be exact |
| A heavy key that the pilot sample misses | Stricter: the real planner is misled by the data |

The review's own changes need another reader:

| Changed test | How |
|---|---|
| `*-in-one-round-*` | One leftover round may follow, only if a rank left its rows, and only ranks that a fault has hit may. Those that replay must now show it |
| `a-straggler-*` | One reason for two. Still exactly one eviction, of that rank |
| `handovers-to-reused-processes-in-the-cloud` | The job ended at 31 s of a life of 50, and rightly nobody handed over. It now has slower links and more rounds, so it outlives its workers |
| `full-join-workers-killed-with-their-shares-*` | Renamed, since the cache is gone |
| `TestADryRunSaysWhatARunThenDoes` | `auto` now chooses one worker, which transfers nothing. The cost of transfer is asked of three |
| Ctrl-C from Python | The script restores the handler of SIGINT, as it is at a terminal |

## A sixth review: the redesign's last fixes

[The runs](past-fault-runs.md#the-check-after-the-redesign) gave no wrong answer.

| | What happened | Outcome |
|---|---|---|
| 24 | Every fault run failed: the ranks' reports had become CBOR, and the checker still read JSON | It reads CBOR. Its own tests had passed, since they make their own records |
| 21 | `a-straggler-on-a-lossy-link`: nobody was replaced | Failed in 1 of 21 runs, and in none of four since the rule changed. The worker was excused while it waited for one peer, and a burst wiped its lag out. Not excusing a wait for a finished rank still failed 1 of 16, and made the simulator replace healthy workers |
| 22 | `mappings-flushed` | Passed by both plans |
| 25 | `lasting-3` by shuffle took 126 s, and 12 by lookup. A rank that lost 40% of its packets finished at once, and the others waited for its sends | A finished rank was never judged slow. It is now, and the run takes 24 s |
| 26 | `combined-a-straggler-in-a-build-that-is-given-up`: nobody was replaced. No heartbeat had met a transfer, so any byte counted as full speed | The usual rate now counts other spans too. It passed by both plans |
| 27 | Since then, `all-links-lossy-alike` and `links-too-slow-to-answer-on` can replace a healthy worker, within 2 s of a round's start | **Open**. Taking a quarter of the link as the usual rate failed the second too |

`leftover-an-abandonment-is-forgotten-*` stages [the simulator's wrong answer](simulator.md) on real processes. Without the coordinator's and the planner's
checks, the right join has 24 rows too many and exits with 0, and the rule *conservation* fails both joins. Our first try had only one rank abandon its requests:
the totals were then compared, and caught it without either check.

These tests were changed by others:

| Changed test | Verdict |
|---|---|
| The simulator lets a healthy worker be replaced if it is held up | Weaker: before, none could be. It happens in 4 to 15 seeds of 10,000, and the excuse covers every moment of heavy loss. More than one in 250 seeds now fails |
| It checks workers that are slow alike only if none was ever fast | A new check, so nothing is lost. The strict one still fails in 2 to 8 seeds of 10,000, up to 5.6 s after all became slow. That has the same bound now |
| Its check of who is cut off | Weaker by one narrow case, in which a worker has fenced the other, so the pair is truly broken |
| Its check of the commit, at least the planned rounds for exactly those | As strict: the ring still wants one file of each rank and round, and the lookup each row once |
| `*-in-one-round-*` | Weaker, as the design requires of a lookup. It allowed a leftover round after a shuffle too, and no longer does |
| `a-straggler-*` | As strict. There is only one reason now |
| `handovers-to-reused-processes-in-the-cloud` | As strict: the same lifetime, fault and assertion, and more work |
| `TestADryRunSaysWhatARunThenDoes` | As strict. The second dry run also comes before the check that nothing was written |
| `TestReuse` | As strict. It waits only for requests that the store has begun, and those held back still arrive late |
| Ctrl-C from Python | As strict: the assertions are the same |

The review's own change needs another reader:

| Changed test | How |
|---|---|
| `TestRefusalsSlowTheSenderNoMoreThanTheyMust`, with 20% refused | One run had to take at most 2.5 s, and 4 of 236 did not, where the median is 1.46 s. Now 12 of 15 runs must, and their median at most 1.9 s. Seeding the pauses made it repeatable, but only picked one draw, and our first took 2.63 s |

## A seventh review: milestones, filters and limits

[The runs](past-fault-runs.md#the-check-before-the-fixes) gave no wrong answer. Reading the code gave one.

| | What happened | Outcome |
|---|---|---|
| 28 | **A wrong answer, with no fault.** An owner that refused a request, for a key too large to answer, stopped reading it. The keys in its later messages set no match flags, so a right or full join also wrote those rows as unmatched: 11,996 rows for 6,183, and it succeeded | The owner reads the request to its end. The test of refusals had a request of one message. The totals cannot see this, since each build row is still counted once |
| 29 | Drawn seed 1799135824039, with lives of 15 s, ran out of its 3 minutes. Run again without its filters, its build rounds shrank to 300 rows, since loading filled each life. Both times a healthy worker had been replaced as slow | [Counting loading apart](loading.md) came meanwhile. The seed now takes 157 s for its two jobs, which is near the limit |
| 30 | Two suites side by side failed: one's S3 server lost its port to the other's proxy, and took that for itself | The server's port is now outside the kernel's own range |
| 31 | `TestReuse/four-rounds/s3/claim/submitter/in-mid-job`: a hedge of the old job's claim landed after the emptying. The new job superseded it with claim 2, fenced the old one and was exact | The test was wrong: it compared `_SUCCESS` with claim 1 |
| 27 | `all-links-lossy-alike` again replaced a healthy worker, by both plans, at a load average of about 190 | **Still open.** It passed in three other runs of the suite |

Nothing showed from outside when a milestone could be used, so a test could only have slept. The coordinator now writes the event `passed`.
The rule *milestone* and the `milestone-*` scenarios go by it.

These tests were changed by others:

| Changed test | Verdict |
|---|---|
| `TestADryRunReadsOnlyFooters`, replaced since a dry run now samples | Weaker: nothing bounded what it reads. A new test does, and sees every request. It reads 37 MB of 154, and 55 of 617 |
| `TestMoreWorkersThanTheQuota…` | Weaker: it allowed any GET. Now only those of the output location |
| `TestLimitsThatMakeNoSense…`, which names Go's fields | Weaker: nothing checked that the command names its flags. `test/cli` now does |
| `TestReuse` | Stricter: it waits until each thread has stopped, and the store has ended what it began |
| `TestThePartSizeFollows…` | As strict: each count of parts allows about as wide a range of sizes |
| The simulator's `Transferring` | As strict: no assertion changed, and it takes four samples 100 ms apart, as the worker does |
| The checker's and the trials' partition directories | As strict for other outputs. A sorted table's order is now required in each directory |
| Drawn jobs | Most seeds now filter. Their other draws are the same |
| The Python run of confined recovery, with seeded values | Right: that recovery is promised only for a step that repeats itself. The other run still draws |
| `TestAFileIsOneRequest…` | It excuses hedges, and nothing else |
| `TestRowsWhoseAnswersNeverFit…`, with more room | As strict: it still needs two failed lookups. Its old size now takes the refusal's path, which has its own tests |
| The Lambda tests | They deploy as a user does, and no longer run `make lambda`, which is one such command |

The review's own change needs another reader:

| Changed test | How |
|---|---|
| `TestOverwriteWithAFrozenCoordinator` | It held the frozen coordinator's hedges for 100 ms. It now holds them until its successor writes to the log |
| `TestReuse`'s watch on `_SUCCESS` | It compares it with the latest claim, and not the first |

## The check of the finished code

A reviewer who wrote none of the code ran these side by side, on new seeds, at load averages of up to 160.

| What | Commit | Result |
|---|---|---|
| Jobs under faults, judged by what their clients saw | 021c6009 | 311 of 311 exact, and no promise broken. 953 faults landed before `_SUCCESS` |
| The same, with changes of size and more rules | 4c3e9738 | 137 of 137, with 381 faults |
| The 162 cases of earlier bugs | 021c6009 | 153 hold. Nine no longer compile or set up, and their updated copies hold |
| `make stores`, and `make drawn DRAWN=25` | 021c6009 | Passed |
| `make drawn-queries` | 4c3e9738 | 16 seeds. 532 queries passed, and 175 more with too little memory. We stopped one, 1799450119007/6, after 8 minutes: on one worker of 34 MiB it had spilled 413M rows, and was 85% done |

**On LocalStack a job could lose a file, with status 0.** `make stores` had failed there under load more than once, with an empty object. We hoped that the recheck would
always catch that. But LocalStack begins each completion by emptying the object. We made it stall inside one: the hedge won, the job committed, and the first
request then left 0 bytes. `verify` and `status` named the file.

| The stall | With the hedge | Without it |
|---|---|---|
| 4 s | An empty file | Exact, as with 2 s and 8 s |
| 15 s | An empty file | An empty file, since a request is sent again after 10 s |

So a completion is no longer hedged if the server's replies say that it is LocalStack. Never to hedge one, or always to wait for the loser, would
[slow every store](bugs/seaweedfs-lost-files-at-a-vacuum.md). The long stall is still open and has no test, and LocalStack stays for tests only.
An object that was empty from the start got no `_SUCCESS`: its headers were malformed, and the job was waiting for the store when we stopped it after 90 s.

| Changed test | Verdict, by reading |
|---|---|
| Libraries with hard links | As strict. It steps round a small cost: a library's first `__pycache__` has a round run again |
| `TestMovingRowsAllocatesOnlyTheFrame` | The same bound, on the mean of 300 runs and not of 10 |
| When a drawn query may fail | Rows are compared as before. Stricter where only DuckDB's plan fails, and looser where DuckDB skips a value, as [sql.md](../docs/sql.md) allows. The excuse now rests on our own binder |
| The rule *coverage* | Stricter: it bounds each file's rows, and counts each step once. Only the runs that spill require that every spooled row is read |
