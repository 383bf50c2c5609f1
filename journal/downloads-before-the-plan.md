# Downloads before the plan, and few requests after it

**Problem.** On the slice, workers were up after 0.4 s and got their round after 1.4 to 2.3. The build then took 1.3 to 2.2 s more. We logged every request and each link's bytes.

Planning is not slow for its chain of requests, as we had thought. It is bound by the store's limit: 160 reads, of which 112 are footers, at 88 a second. At full size the footers alone take as long.
The workers then found the limit used up. Each asked for its build file in six requests, and with a burst for all of its files at once. Up to 168 were refused, and all waited for the one that had drawn the longest pause.

## One file while the job is planned

The coordinator guesses from the listing which file each rank will fetch first. It tells the workers that come early, and the store's client serves later reads of that version from memory, as the bytes arrive.

| How a worker hears of it | |
|---|---|
| In its invocation | The launch would wait for the listing, which has a page for each 1,000 files. A worker that starts late would download in vain |
| It gets its rank early | No rank may be given before the log's first entry, and that has the plan |
| **The coordinator answers its hello with the name, and hangs up once it has the plan** | No ticket is spent, and the state machine knows nothing of it. The worker dials again while the location is claimed |

So links are still punched only after the plan, which takes 0.1 s here.

**A wrong guess:** that a worker should go on downloading for as long as it waits. Each file is one more read for every worker, and so 0.2 s of the limit. The round then began after a median of 2.3 s, in 21 runs, where it had begun after 1.9.
While the footers wait for the limit, so does any other read. Only the first file gains, since the build needs it at once.

Not built: planning the build without the larger table's footers. That would take about 0.8 s more off, by our estimate. But the keys' types, the refusals and the numbers of rows all come from every footer.

### A guess must not outlast the first round

An independent review found that this broke promise 3, by which reading ahead is starting. The guess can be a file of a later round. With a store that refused the download,
two workers asked for it 253 times after round 1 had begun, for a minute. And for 5 s any round could use the bytes.

Now a worker sends no request for it once the coordinator has hung up, not even a hedge. One that is under way goes on: cancelling it would not take it back, and made the round ask twice. All of it is dropped when the first step ends.
A round asks for what is missing itself. The fault scenarios `early-downloads-*` test that.

A request that left before the worker heard of the plan can still reach the store after the log's first entry, if it is delayed for all of the claim's requests.
If the guess was wrong, the checker would report that, though no round uses the bytes. We have not seen it, and left the checker's rule as it is.

## Fewer requests, and shorter waits for refused ones

| Change | By itself |
|---|---|
| Neighbouring morsels of a file share a request, and each is ready when its own bytes are in | A build file takes two reads for six, or one if it came early |
| A burst gets three large requests at a time, and not sixteen | With the row above, 6 to 107 of the workers' reads are refused, for 117 to 168 |
| Tables look only once at the directories above both | 7 reads fewer |
| For a second, the pause after a refusal does not grow past 100 ms | Not timed alone. It costs about two more refusals a worker |
| The first answer after refusals reopens the window | Growing from one request again took a planner 0.3 to 0.5 s. Reopening every second made 1,000 reads at 88 a second take 1.84 tries each, so it is once in 10 s |
| Workers are told what to download only while the coordinator's own reads are taken | On a flat link, 9 to 57 of theirs are refused, for 0 to 63. We had expected it to halve them |
| 24 footers at a time at least, and not 8 | The first second's reads were not used up before it ended. Not timed alone |

[The roofline](roofline.md) has what they add up to.

## Each request that is left

Of the flat slice's 16 workers and coordinator together, from four traces. The aim of 35 a worker is 560.

| Requests | For |
|--:|---|
| 26 | Listings, looks for other engines' logs, and the claim |
| 111 + 20 | The planner's footers, and its samples |
| 111 | Downloads, one a file |
| 15 | The footer of each rank's first file, which two waves share. With the burst the last is shared too |
| 176 | 16 partitions, and 16 uploads of nine parts |
| 12 to 17 | The log, and polling |
| 74 to 77 | Publishing and tidying. Only three completions are hedged, where we had expected all |
| 46 to 71 | Refused, about 30 of them the planner's. With the burst, 53 to 226 |

**A worker now asks for a footer only once a scan waits for the file.** If the download ends first, the footer is taken from that. Three workers with the burst, whose waves cut nearly each of 20 files, read 5, 7 and 7 footers, for 16, 15 and 15.
On a flat link their scans wait for the downloads, and one run read 16 for 17. The slice's reads a worker fell from 22.1 to 20.9 with the burst, and from 22.4 to 21.1 flat, as medians of three turns.
That host was short of cores, which favours the change, and its times of 15 to 26 s decide nothing. Nor do those of the three workers, on a busy machine: 7.1, 7.6 and 9.0 s, for 7.2, 6.4 and 8.0.

Not built, by estimates from the traces: 12 footers at a time would save one refusal a worker and cost 0.08 s, and 64 would gain that time for two or three more. Overlapping the inventory's requests would save 0.1 to 0.2 s, and nothing on Amazon's S3.

**On 1,000 workers** the reads rose from 16,200 to about 26,000. The coordinator's stayed at 6,070. A worker made 10.8 on 64 ranks, where three requests went to a second server, and 19.8 and 20.6 on 1,000, where 10,818 and 15,815 did.
By the code, a second server loads the bucket from its owner's saved object, in one read for the head and one for the section. The 1 GB more that was read fits that. We did not trace it.
