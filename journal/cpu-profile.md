# Where the CPU goes, and why the ratio to DuckDB moves

## The problem

`bench/run rivals` and `left` gave about 1.05 of tuned DuckDB's CPU, where the aims are 0.9 and 0.75. Smaller runs of plain processes gave 0.73 to 0.84.
We suspected the lab, TLS, or 32 workers that evict each other's caches.

All figures here are of 50M x 7.5M `nightly` rows on 8 workers in the lab, held to 8 cores, with data and output in memory. That is a quarter of `rivals`, with the same share for
each worker. DuckDB has 8 threads. The machine had a load of 30 to 140, so we counted the command's own user and system seconds, and not the machine's. The full sizes were not run again.

## The gap is memory that the host has taken back

The same executable, three runs each in turns. CPU-seconds:

| | User | System | Both | Of DuckDB's, by medians |
|---|---|---|---|--:|
| Just after another run of Lockstep | 23.9, 24.3, 26.6 | 8.9, 8.4, 9.7 | 32.8, 32.7, 36.3 | 0.75 |
| Just after a run of DuckDB | 26.8, 23.4, 27.5 | 26.2, 15.5, 19.2 | 53.0, 38.9, 46.7 | 1.06 |
| DuckDB in those turns | 35.2, 31.3, 38.5 | 8.7, 7.4, 8.7 | 43.9, 38.7, 47.2 | |
| After a pause of 8 s | 27.3, 27.2, 25.6 | 26.8, 26.3, 24.6 | 54.2, 53.5, 50.2 | 1.22 |
| The same, with huge pages forbidden to the command | 28.7, 32.7, 31.2 | 12.4, 13.5, 12.3 | 41.1, 46.2, 43.5 | 0.99 |
| DuckDB after that pause | 36.2, 35.6, 34.5 | 8.2, 8.3, 7.6 | 44.4, 43.9, 42.1 | |

Just after another run, the left join took 35.9, 41.0 and 35.7, and DuckDB 43.5, 52.0 and 46.8. That is 0.77.

The time that varies is in one function of the kernel, which clears a fresh huge page: 1.4 to 10.1 s in our profiles, for the same 6 GB. This virtual machine reports free blocks of 2 MiB to its host after 2 s. So we infer that a
[huge page](fresh-memory.md) has usually been given back, and the host must find it again, while small pages come from fragments that it never took. In a benchmark Lockstep runs just after the data is made, and so probably pays.

**We keep the huge pages.** Just after another run, small ones took 39.3, 34.8 and 32.8 before the changes below, where huge ones took 32.2, 36.5 and 38.5 in other turns, so here they gain little. But fragments must run out in a larger job, 200 workers did gain by them,
and in a function's new virtual machine we expect all memory to be cold, whatever its pages. Turning them off would suit this host, and we could not measure it at full size. The cure that holds everywhere is to touch less.

## The profile

Percent of `perf`'s samples in the command and all that it starts, before the changes below. There is one run of each. The slice is `bench/run --shrink 2 slice:2GiB` on the same 8 cores, without the S3 server and its model.
A page fault counts as fresh memory, whoever caused it. The floors are our estimates for the inner join, in the same unit, and none was measured.

| | Inner, 36 s | Left, 50 s | Slice, 66 s | Floor | What sets it |
|---|--:|--:|--:|--:|---|
| Fresh memory | 8.2 | 19.4 | 28.8 | 3 | A worker peaks at 730 MB, and its partition has about 70. The columns differ mostly by how cold the memory was |
| Holding and picking partners | 12.4 | 12.6 | 7.5 | 7 | A miss for each row, and three for each new partner |
| The output's dictionaries | 11.4 | 13.6 | 6.6 | 5 | Partners' strings are hashed, and the left join's key |
| Other encoding: levels, indexes, bounds | 9.9 | 7.5 | 4.9 | 6 | Loops without vector instructions |
| Numbering keys | 8.7 | 7.3 | 5.4 | 5 | Two misses a key |
| Matching and gathering | 4.4 | 4.1 | 2.2 | 2 | A miss a row |
| Snappy, compressing | 8.0 | 2.2 | 4.0 | 8 | The library's assembly |
| Snappy, expanding | 3.9 | 3.3 | 2.3 | 3.9 | The same |
| Other decoding | 3.2 | 2.8 | 1.9 | 2.5 | |
| Frames, requests and answers | 4.8 | 5.0 | 5.0 | 3 | |
| Zstandard between ranks | 0 | 0 | 6.7 | 0 | Only on a capped link |
| Copying row groups to the upload | 1.0 | 1.0 | 0.6 | 0 | |
| Kernel: writing and reading files | 8.6 | 7.6 | 0 | 8 | A rival pays most of that too |
| Reading the output back | 3.5 | 2.9 | 0 | 3.5 | A [promise](recheck.md), which DuckDB does not make |
| Kernel: TCP | 2.6 | 2.3 | 9.1 | 2 | The slice's store is behind it |
| TLS | 2.2 | 1.7 | 1.2 | 1.5 | AES is 1.5 |
| Other checksums and hashes, checkpoints' too | 1.0 | 0.8 | 0.7 | 1 | |
| Collecting and scavenging | 0.6 | 0.5 | 0.9 | 0.5 | The heap has few pointers |
| Kernel: scheduling and the rest | 3.8 | 3.7 | 7.7 | 2 | Partly the machine's load |
| The lab's own code, and the rest | 1.9 | 1.9 | 4.5 | 1 | |

So the lab, TLS, hashing and the collector are all small. Outside the workers there is under 2%, but for reading back.

## What each change gains by itself

Much of the user time is waiting for loads. Go has no prefetch instruction, so we read ahead, and a shorter loop has more loads under way. A whole job varies by a tenth here, so these are the CPU-seconds of the functions that changed, in three turns.
The last column divides them by Snappy's in the same run, which takes out the machine's mood.

| Change | Before | After | Over Snappy's, by medians |
|---|---|---|---|
| `RowStore.fetch` also reads a row's middle, and past its end as `CopyValue` will | 2.36, 2.57, 2.21 | 1.98, 1.75, 1.75 | 0.61 to 0.48 |
| `Set.guess` reads buckets and hashes ahead in loops of their own | 2.59, 3.10, 2.71 | 2.21, 2.08, 2.11 | 0.74 to 0.61 |
| `matchUnique` keeps its slices in registers | 0.74, 0.75, 0.73 | 0.49, 0.42, 0.46 | 0.18 to 0.12 |
| `Picker.prefetch` has two loops, so that no load waits for another | 1.01, 1.08, 0.95 | 0.83, 0.76, 0.81 | 0.26 to 0.21 |

Together that is about 1.4 s, or 4%. Whole jobs went from 32.2, 36.5 and 38.5 to 32.8, 32.7 and 36.3, and the left join from 37.9, 42.2 and 37.9 to 35.9, 41.0 and 35.7. This does not close the gap on cold memory.

## What did not help

| Tried | Result |
|---|---|
| `GOGC=40`, two runs | 100 MB less a worker, and no change in CPU that we could see |
| One thread, and so one matcher, for each worker, two runs | The same |
| A profile-guided build | 22.9, 28.6 and 24.2 user seconds, for 23.9, 24.3 and 26.6 |
| Summing strings' lengths from the encoder's dictionary, and not the picker's | 0.2 s, for an allocation every 2,048 values. Not taken |
| `translation.lookUp` without its early return, so that it reads ahead for `begin` | Nothing |

## What is left, the largest first

1. **Touch less memory.** Each 100 MB of a worker's costs 1% when warm, and about 6% when cold. Build rows exist as sent frames, as a checkpoint (`savedFrame` copies each) and as the partition, and answers as frames and as partners. On the slice, a quarter of the
   fresh memory is first touched by reads from sockets, and an eighth by uploads. An engine should keep one copy of the build rows, and use the build's buffers again for the probe.
2. Measure huge pages against small ones at full size after a pause, and on a real function.
3. Prefetch instructions, in assembly, which would let the waiting overlap with work. The loops above still take about 15%.
4. The left join hashes its key for a dictionary, about 5%, where the inner join has it from the picker.
5. Summing strings' lengths for the footer takes 2%, and their bounds 1.5%.

We did not vary the number of waves, or time the slice against its older version, since 16 workers on 8 cores say nothing about that.
