# A third independent check, after seals and deals

## The problem

One merge rewrote [recovery](work-by-the-piece.md), made the store a route, let workers call the coordinator through relays, and added windows, `unnest`, text and recut chunks.
The checker, a model, wrote none of it. It added 23 promises to the 146 of [the earlier checks](second-independent-check.md), recorded what clients sent and got back while nodes failed, and judged each record. DuckDB gave the right answers.
Random runs had missed the last two wrong joins, so it also read the scheduler, the workers' side of it, the match flags, the uploads and the cutting of text.

The recorder shares no code with the project and is not in this repository, so these runs cannot be repeated from here. They had 4 cores of a machine whose load average was between 70 and 200.

## The runs

303 runs were spread over five successive commits, of which the last has "Record TPC-H's last ratio". They drew 1,290 faults, and 842 landed before `_SUCCESS`.
**None gave a wrong answer, broke a sorted table's order or lost anything.** One more run never ended: see below.

| Path | Runs that took it |
|---|--:|
| Work was dealt | 138 |
| The output has a seal that was not its file's end, or whose worker never finished | 50, of which 38 on S3 |
| A takeover; a closed rank; a rollback | 83; 36; 4 |
| The count of unmatched rows was given up, with its reason | 14 |
| Rows went through the store | 105, of which 2 on 64 ranks |
| The submitter was behind NAT | 49 |
| Windows; `unnest`; CSV, TSV or JSON lines | 37; 17; 25 |
| Chunks were recut | 6 |

31 drawn joins and queries of millions of rows, most with faults or resumes, were exact too. So were 26 queries on gzip files that have more rows than bytes, and whose rows' numbers therefore repeat.
The judge still catches each of the faults that are forged into good records.

## Again, on the final code

190 runs were on the commit "State the figure for wide rows and short lives", with 613 of 867 faults landing. **Every answer was exact, and every run ended.**
Of them 91 had deals, 56 a takeover, 28 such a seal, 60 the store's route, 38 a submitter behind NAT, and 11 recut chunks under faults. They gave facts on 66 of the 169 promises.
In one, a coordinator was ended just after publishing and left an empty upload, which is [a known issue](bugs/late-process-leaves-working-files.md).

## What was found

All three were jobs that never end, and all are fixed.

| Found by | What | Why the authors' tests missed it |
|---|---|---|
| Reading | Before the last rank had come, a worker that reconnected was not sent its last order. If that was *stop*, nobody said it again | The test of repeated orders began with all ranks there |
| Reading | A deal's name was the dealer's clock, which is exactly zero as a round opens. After two takeovers a worker took a new deal for one that it had done, and the dealer waited for it | Most cases have another worker, who gets the deal when it is overdue |
| A run | If reaching any row took most of a worker's life, rounds shrank to about one row a rank. Each counted something, so no limit applied: 300 of 400,000 rows took 42 rounds and 305 workers | It needs one huge row group, short lives and slow links at once |

The first two have tests that failed before their fixes. The third went with the return to the earlier pace, which counts how often rounds have shrunk. With lives of 5 s the same job crawls before that change, and after it fails in about 20 s with advice. **No test holds that.**

The lesson is that "orders are only hints" is true of the answer and not of the end. A round ends only by an order, so an order that is lost or ignored is a hang.

## False alarms

- versitygw keeps a part that arrives while its upload is aborted, in a folder without a key. One run left such a part. Amazon documents a like race. The judge now counts only uploads that have a key.
- A job that rightly fails keeps its uploads and has nothing to verify, which the judge held against one run.
- The recorder took the whole log for working files when its own folder had a certain name.

## What was read and found sound

- The cover ends: a seal for a gap is apart from all that were chosen, so it displaces none.
- A replacement's file cannot share a name with a kept seal, also after a takeover that adopts a replaced worker.
- An upload is aborted by its writer only if its first seal never became durable.
- A morsel that leaves out the keys of the one before counts as heard only with that one, whoever asked for either.

## Not judged

That a partition costs no worker (only that it costs no row), the store route's shares of S3's limits, the tunnel's timers and passes, the minute after which a round ends, VCF, BED and GFF, bad text, printed answers, old logs, and the API of seals in a program of one's own.
Of the older promises, those on security, tables' formats, commits to tables and deployment were not judged. The tunnel, packed rows and the window operator were run but not read.
