# A worker's cycles and memory, part by part

## The problem

On the slice the workers took 0.72 of the CPU of 0.1.0, where the goal was 0.6 and a prototype had 0.41. They peaked at 686 MB, where the goal was 600 and the prototype had 380.
Writing pages seemed to take three times what [its harness](cheap-pages.md) does. **The CPU goal is still missed, and so is the memory goal with the burst.** This says what stands in the way.

**The rig** is a quarter of the slice: `gen --variants 24000000 --samples 3600000` on an S3 server, and 4 workers at 625 Mbit/s with 4 threads each, on 4 cores of a busy virtual machine.
`perf` samples them with the kernel. It has no counters there, so cycles are time at the nominal 2.6 GHz. Runs differ by a fifth, so two builds are compared by the shares of unchanged functions.

## The profile

Nanoseconds for each of a worker's 6 million probe rows. The prototype ran on the same tables a minute later. Its stages include their page faults, and it has local files and no recovery.

| Part | Ours | The prototype | Floor | What sets the floor |
|---|--:|--:|--:|---|
| Writing pages | 154 | 166 | 45 | The kernels for matches, sequences and Huffman codes, as they are |
| Reading pages | 42 | 37 | 15 | Snappy and CRC |
| Packing, sending and holding build rows | 41 | 66 | 8 | A miss for each |
| Numbering keys | 18 | 22 | 5 | Two misses for each distinct key |
| Answering | 27 | 20 | 7 | Five misses for each key |
| Picking partners | 31 | 35 | 8 | A miss for a repeat, and three for a new one |
| A wave's other passes, and pairing | 54 | 8 | 5 | Receipts, match flags and answers that are kept |
| Links between workers | 32 | 77 | 15 | AES, and TCP |
| The store: sockets, copies, checksums | 73 | 70 | 40 | TCP for 650 MB |
| Collecting garbage | 42 | 0 | 0 | |
| Scheduling, and the rest | 72 | 0 | 5 | |
| Fresh memory | 86 to 330 | | 5 | Clearing 300 MB |
| **All** | **670**, or 1,750 cycles | 470; its stages add up to 500 | 160, or 420 cycles | |

The floors are estimates from measured rates. A random access that misses the caches costs at least 6 ns here, [however it is prefetched](absent-keys.md#what-went-wrong).

- **The data path is as fast as the prototype's.** Its first six lines take 313 ns, for 346. No function in them has over 1.6% of the whole.
- **The gap is what the prototype lacks:** the collector, Go's scheduler under 7,000 wakeups at 35 µs each, the checks of a wave, and twice the memory.
- **Writing pages is not three times slower in a worker.** The harness's 97 ns are the least of 60 passes on one thread. With the other half of the core busy, a loop that fits the nearest cache takes 0.5 to 0.8 ns a step, and the writer 154 to 190 ns a row.
  All 16 workers of the slice on 4 cores gave 159. The slice's 300 were not profiled again. But Go's profile counts page faults where they happen, and with all 32 cores busy everything is slower:
  on `few-match`, both Lockstep and DuckDB took about 1.5 times as long for each row there as on the 4 cores.
- **Fresh memory** costs 2.5 ms a megabyte when the host has taken it back, and a tenth of that otherwise. Nothing is touched twice: a worker had 285 huge pages for its peak of 600 MB.

## What each change gains

| Change | Before | After |
|---|--:|--:|
| The heap grows by a tenth between collections, not by a fifth. The rig's peak, MB | 684 | 634, with a twelfth |
| Its cost: the collector's seconds of the rig's 16 | 0.8 | 1.2 to 1.4 |
| Huge pages are asked for once, and frames of `zpage` are kept. The collector's seconds | 1.11, 0.96 | 0.82, 0.87 |
| Strings and records are prefetched a step ahead, and not in bursts. Answering, s | 0.72, 0.73 | 0.64, 0.63 |
| The same for picking, with one wave of 3M rows | 0.99 | 0.81 |
| The same for pairing in a shuffle | 3.96 | 2.73 |
| Listed values are packed by their dictionary, and columns that stay apart are not copied. Sending, s | 0.94, 0.97 | 0.87, 0.88 |
| A wave's flags are set without a branch, and its rows are decided in two plain loops. Its passes and pairing, s | 1.31 | 1.13 |

The second line takes back what the others gain. On cold memory it pays for itself, since 50 MB cost 0.5 s of the rig too, and a function's memory is cold.

The slice, in three turns on 32 cores, with every answer verified:

| | 0.1.0, flat | Now | 0.1.0, burst | Now |
|---|--:|--:|--:|--:|
| Workers' CPU, s | 185, 141, 129 | 98, 104, 98 | 127, 131, 127 | 94, 96, 92 |
| Peak memory, MB | 1,210, 1,168, 1,162 | 599, 642, 612 | 1,264, 1,245, 1,256 | 897, 931, 919 |

That is 0.70 and 0.74 of the CPU. The first run had cold memory. With the burst a worker now writes Zstandard, which it did not before.

## What did not help

| Tried | Result |
|---|---|
| Batches of 4,096 rows, for 16,384 | No change, as in the harness |
| Gathering with AVX2, or with no test of bounds | 0.3 ns a value for 0.55 in the nearest cache, and 0.65 for 0.8 from a megabyte. Not taken |
| A picked list's indexes as bytes too, in 2897f8ba | 0.4% |
| Writes of 256 KiB to the store, and a pause of 3 ms after a read that empties the socket | 1.5%, and no fewer seconds in the scheduler. Under TLS the first does nothing. Not taken |
| A larger margin while the heap fills, by the share that the last collection kept | The collector's time fell back, and the peak rose back. It is reached as the filling ends |
| Room for the levels and offsets of lists from the first rows | No less memory |

## What is left

- **The collector takes 9%.** Over half of the objects that it marks were made when packages were initialised: schemas of the AWS SDK, regular expressions and a template.
- **With the burst 685 MB are live:** 189 of input, 110 in waves, 172 in two matchers, 50 in the table, 43 read ahead, and 27 each in uploads and in the maker's pieces.
  The first two are set by waves of 64 MiB and by three downloads at once, which the job's time needs. A matcher holds a partner's values twice, in its picker and in its encoder.
- **Under TLS each 16 KiB is a system call,** both ways. The lab's store has no TLS, so nothing here shows that cost.
- A bit of the match flags is set by an atomic instruction, 0.8% in all. Writing letters has no kernel, 0.7%. FSE tables are made for each block, 0.7%.
