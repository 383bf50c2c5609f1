# A claim says whose the output location is

## The problem

The log fences a coordinator only while it exists. An independent review deleted it, as people do, and got exit
status 0 with wrong output. With no fault at all, `join && mv out delivered` made a standby run the job again in the
empty place. On S3 a paused job completed its unfinished uploads into the next job's output, since those outlive
`aws s3 rm`; or wrote `_SUCCESS` over no files, or wrote into the next job's log. A job at `x` aborted the uploads of one at
`x/sub`. And a finished job was known by its arguments alone, so last night's rows were reported for tonight's files.

## Options

| Option | Why not |
|---|---|
| Read the log again before each write | A process can be paused between any check and the write that follows it |
| A lease with an expiry | The same pause, and it needs clocks |
| The job's id in every name, and nothing else | Keeps logs and checkpoints apart. `OUT/*.parquet` still finds the old files, and `_SUCCESS` has one name |
| A directory for each job, and a pointer to it | Sound, but readers are promised `OUT/*.parquet` |
| **Ids, a claim, and staging for all that becomes visible** | Taken |

None of the first four was built. The last works because a staged upload is a write that somebody else can take away. The old
job stages and then reads the claim; the new one writes the claim and then destroys what is staged. Whichever order these
fall in, one of them stops the publishing. [docs/location.md](../docs/location.md) has the rules and what they leave open.

Destroying needed a rule of its own, since a claimant can be paused too and wake to find a later job's uploads. It lists,
then reads its claim, and destroys only what it had listed. That also lets a finished job remove earlier jobs' litter.

## Smaller decisions

- **The submitter's first coordinator writes the claim.** The submitter has no program in it, so it can neither plan nor name the
  inputs, and a job that planning refuses must leave nothing behind. Once the job has begun, it tells every coordinator the id.
- **A claim with no log is resumed by the same command**, not superseded. Otherwise two equal commands could displace each other for ever.
- **The claim holds a hash of the command.** It first held the arguments, which can be a list of thousands of files and are read every second.
- **A claim is known by its job's random id, and a takeover by its nonce**, so a write that loses to its own repeat is still a success.
- **Inputs are listed before the plan lists them again.** If they change in between, a later command is refused needlessly. The
  other order would report a file as joined that never was. The join now [lists them once](start-and-end.md).
- **`--overwrite` runs a finished job again even if nothing has changed.** For a program that names no inputs it would otherwise do nothing.

## What the tests found

The simulator runs the real package with every request held until a seed lets it through. It pauses the old job at each
request and wakes it at each of the new job's: 18,429 runs on a model of S3 and on a real directory, and 25,000 with random
pauses for a successor and a worker. Its first run found two mistakes.

- A new job with `--overwrite` took an old `_SUCCESS` over no files for earlier output, and kept it. It now removes such a remnant before it claims.
- A `_SUCCESS` that was removed between the listing and the read of it was taken for a stranger's, which failed the new job.

We then broke six rules on purpose (`make mutants`), and it missed one: not reading the claim before `_SUCCESS`. A uniform scheduler
almost never lets one request wait while fifty others pass. It now holds one kind of request back, and catches all six.

With real processes, 344 of 345 pairs passed: 339 exact, and 5 refused because the old job had claimed the place first. The
other was the gap that the documents admit. An old `_SUCCESS` stood for 67 ms in the emptied location, before any new claim, and was taken back;
the harness had noted it as the new job's. It now waits for a claim before it looks.

## Chains of requests

Requests that must follow one another on S3, counted from the code, for tables that list in one page.

| From, to | Before | After |
|---|--:|--:|
| Submitting, to the first launch | 7, and all of planning: 6 or more, and 1 for each 96 files | 2 |
| Submitting, to the first log entry | 7, and planning | 6, and planning |
| The last checkpoint, to the next round | 1 | 1 |
| The commit entry, to the end, with 1,000 files | 19 | 10 |
| The same with 3,000 files | 51 | 18 |

Workers are launched once the location is seen to be free, and start while the job is planned. The price is that a job which
planning refuses has launched them. They would have looked for a coordinator for 30 s, about $4 for a thousand of 8 GiB, so a
worker that has no rank now ends once its coordinator's port has refused it three times.

Files are published 512 at a time, not 128. The 18 are a read of the claim, twelve for the files, the claim again, two for `_SUCCESS`, the claim
once more, and the report. Staging `_SUCCESS`, looking for stray files and deleting checkpoints run beside the files, and tidying beside the report.

Measured behind `lockstep store-model`, which is a model: 64 workers and 1,536 files, three runs each, on a machine so busy with other work
that only large differences mean anything. Workers here start at once, so the first row understates what a cold start would show.

| Seconds | Before | After | After, with hedged requests |
|---|---|---|---|
| The first log entry, to round 1 | 0.41, 0.26, 0.38 | 0.08, 0.03, 0.05 | 0.06, 0.04, 0.06 |
| The commit entry, to `_SUCCESS` | 5.9, 9.2, 5.0 | 7.6, 8.1, 8.3 | 1.9, 1.9, 1.2 |

We expected the shorter chain to show by itself, and it did not. Of 3,000 requests about six wait for 1 to 8 s, and publishing takes as
long as the slowest of them, however many go at once. We did not measure hedging with the old width.
