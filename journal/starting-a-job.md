# Starting a job, and what spare cores cost

## The problem

A count of 300 rows on 8 workers took 0.96 CPU-seconds on 32 cores, and on one worker 0.37. That is half of what DuckDB needs for a small query of TPC-H at scale 10,
and most of what `bcftools query` needs for a VCF's sites. The lab started 15 processes: the command, its supervisor, a tunnel to S3, the rendezvous, two relays, the coordinator and the workers.

`perf` over ten such jobs, with the kernel:

| Part | Share |
|---|--:|
| Initialising packages | 29% |
| Of that: compiling about 130 regular expressions; hashing the source; the AWS SDK's schemas and endpoints | 8.5; 8; 3 |
| TLS: handshakes, keys, and the table for Ed25519 that each process makes | 11% |
| Go's scheduler and monitor; growing stacks; its own start | 9; 3; 3% |
| Namespaces, links and rules | 7% |
| [Asking for huge pages](cpu-profile.md), which takes a collection | 5% |
| Reading the settings for AWS, once for each service | 3% |

A fifth of all this is page faults, of which the job had 49,000.

## What each change gains

Three runs of eight such jobs on three busy cores, where times differ by a tenth and the faults do not.

| Change | Faults of a job | CPU-seconds |
|---|--:|--:|
| Before | 49,500 | 0.79 to 0.84 |
| Patterns and the report's template are compiled when they are first used | 41,700 | 0.70 to 0.79 |
| The tunnel starts at its first connection, the settings are read once, and the source is hashed without `fs.WalkDir` and `fmt` (together) | 40,100 | 0.63 to 0.73 |

A lab of one worker also starts no relays, unless its coordinator is behind NAT. On 32 quiet cores, in three turns of ten jobs:

| A count of 300 rows | Before | After |
|---|---|---|
| On 8 workers, CPU-seconds | 0.96, 1.01, 0.95 | 0.80, 0.87, 0.86 |
| Its seconds | 0.26, 0.27, 0.24 | 0.21, 0.21, 0.23 |
| On one worker, CPU-seconds | 0.37, 0.41, 0.36 | 0.22, 0.26, 0.24 |
| Its seconds | 0.20, 0.22, 0.19 | 0.14, 0.17, 0.16 |

## Spare cores

The same query takes half as much CPU again on 32 cores as on 4. We had blamed a table of groups for each morsel, and idle threads that spin. **Most of it is the machine.**
A worker of 8 GiB has 5 threads, so 8 workers keep all 32 cores busy, and DuckDB's 8 threads a quarter of them. A busy core here slows its neighbour, as the two threads of one physical core do, and DuckDB pays for that too.

Medians of three turns at scale 10, as CPU-seconds and in brackets seconds. Ours were set with `GOMAXPROCS`.

| Query | Ours, 8 x 1 threads | 8 x 2 | 8 x 5 | DuckDB, 8 threads | 32 |
|---|--:|--:|--:|--:|--:|
| 1 | 3.8 (0.64) | 4.5 (0.47) | 5.3 (0.37) | 4.2 (0.57) | 5.8 (0.49) |
| 5 | 3.7 (0.79) | 4.6 (0.63) | 6.0 (0.57) | 3.4 (0.44) | 4.9 (0.41) |
| 9 | 7.8 (1.51) | 10.5 (1.18) | 12.3 (1.10) | 8.2 (1.05) | 11.3 (0.62) |
| 10 | 4.6 (1.03) | 6.2 (0.87) | 7.7 (0.73) | 3.9 (0.54) | 5.1 (0.41) |
| 13 | 5.7 (1.08) | 7.7 (0.82) | 10.3 (0.71) | 5.7 (0.74) | 8.2 (0.47) |
| 16 | 2.7 (0.65) | 3.2 (0.50) | 3.8 (0.50) | 1.1 (0.17) | 1.7 (0.26) |
| 18 | 7.4 (1.44) | 9.2 (0.95) | 11.4 (0.84) | 5.2 (0.67) | 7.3 (0.44) |

From 8 threads to all cores DuckDB's CPU grows 1.41 times, and ours 1.57 times. With 8 threads on each side these seven take 1.2 to 1.3 times DuckDB's CPU, and with all cores on each side 1.35.

**The lab's default stays.** One thread a worker would show a third less CPU, and make each of these jobs take 1.3 to 1.7 times as long. A user waits for the seconds, and a function is billed by them.

## The whole of TPC-H

All 22 queries at scale 10 on 8 workers and 32 quiet cores, against DuckDB's 8 threads. Each figure is the geometric mean of a turn's ratios of CPU time, and every answer was checked.

| Commit | Has | Three turns |
|---|---|---|
| 6447b8fe | | 1.68, 1.64, 1.67 |
| 33ba8d38 | The cheaper start, in turns with the line above | 1.64, 1.62, 1.61 |
| f6f34599 | Also one pair of buffers for a worker's links. A `sync.Pool` had made eight, which was 4 MB and 0.9% of a profile | 1.65, 1.60, 1.59 |

## Text

A VCF's sites now take 1.0 and 1.1 times the CPU of `bcftools query` in bgzip, for 1.5 and 1.2, and 1.2 and 1.4 times in a plain file, for 1.5 and 1.8. Those runs were hours apart, and the later on a busier machine.
The start of one worker, 0.24 s, is more than each gap.

Eight workers with capped links cannot be eight times as fast as one while a job has any fixed cost. On three busy cores they were 5.0 times as fast, where [7.0](text-files.md#against-the-goals) had been measured.
That is the cores: in turns there, the commit that had given 7.0 took 7.5 and 6.7 s on eight workers, and 8491185e took 6.0, 6.3 and 5.8. We have no figure from a quiet machine.

## What did not help

| Tried | Result |
|---|---|
| The coordinator's first 128 MiB on huge pages (5580fb8c). Its samples take 20,000 faults while all workers wait | Queries 2, 11, 16 and 22 took 2.17, 2.23 and 2.23 times DuckDB's CPU, for 2.31, 2.27 and 2.28. But on cold memory the coordinator of query 2 took 0.57 s for 0.39, and a user's first job is cold. Taken back |
| Writing to a directory in parts of 5 MiB (708ab051). Holding 32 MiB back was 7.6% of the nightly join on cold memory | A worker's peak fell from 260 MB to 240. On a quiet machine the join took 58, 54 and 56 CPU-seconds, for 57, 55 and 58, and it syncs three times as often. Taken back |
| Counting a sample's repeated strings by their hashes in a map, and not by a dictionary | 65 and 95 ms in three queries, for 77 and 91 |

These were weighed and not built:

- **Hashing the source in place,** by reflection on `embed.FS`. It would save about 2 ms a process, and break with any change to that type. Most of what is left is page faults on the files.
- **Huge pages from a process's first instruction.** Three fifths of a job's faults are in the first 7 MB of each heap. Go maps its heap 4 MiB at a time, which loses any advice, so this too takes a collection. It would serve only our own command, beside the way that serves all programs.

## What stands in the way

**No goal is met.** TPC-H takes 1.60 times DuckDB's CPU where the goal is 1.2, and queries 2, 16, 18 and 22 are over 2.

1. The threads, as above. On the seven queries that were timed both ways, that is 1.9 for 1.2 to 1.3.
2. The start, now 0.84 CPU-seconds, of which half is the kernel's. DuckDB needs 0.9 to 1.2 for all of queries 2, 11, 16 and 22. Nothing that is left has over 5% of it.
3. The coordinator's samples and plans: an eighth of eight queries at scale 5. A third of that expands whole dictionaries for a few thousand rows, and counts strings that the output may never have.
4. Groups that are sent, in queries 10, 13, 16 and 18 and in `burden`. A worker allocates about 95 MB for a query, in dozens of places of which the largest has 12.

Apart from Snappy's two kernels, at 7%, no function of ours has 1% of all 22 queries.

The nightly join takes as much CPU as DuckDB, where the goal is 0.6 of it. With Snappy a quarter of it writes pages, half of that through dictionaries, a fifth or more is fresh memory, and 7% is the kernel's copies of the files.
