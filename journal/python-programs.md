# Programs in Python: a child that asks, and a worker that answers

**The problem.** The people we serve write Python, and the messaging layer was for Go alone. The worker has no cgo, so it cannot embed an interpreter.
All figures are from a machine that was shared, with a load of 12 to 55 on 32 cores.

## Where the step runs

| Option | Against it |
|---|---|
| The mesh and the rounds written again in Python | Two implementations of every promise |
| The worker as a shared library inside Python | Needs cgo, and a crash in NumPy is then the worker's, with nobody to say why |
| **A child process on a socket pair, in strict turns** | Every byte is copied once more, each way |

Only the last was built. A call costs 40 µs on one rank. The child has no thread and no queue of ours, and the worker reads no value.
When a reduction needs its `op`, the worker answers the call with a question. Large arrays are the exception, since Go can add floats. Ranks must agree
on taking that way, and a sum of arrays on seven ranks and a `0` on the eighth is good Python. So the layout goes through the tree first, in the array's place.

The child lives for as long as its rounds are saved, which is the rule that `Cached` had already. After a redo its globals could hold what never happened, so every rank
imports its libraries again.

The executable carries the Python package, and the job's arguments carry the program. We first meant to give workers a path. But then an edit
during a job reaches only the replacements, and a function on Lambda can hold an older program than the one submitted. Both give wrong answers silently.

## Hanging

A heartbeat from a Python thread is wrong both ways: it beats on through a deadlock, and stops while a library computes with the interpreter's lock held.
The worker looks at the CPU time of the child and its descendants instead, and only while it waits for the child. That takes a long sleep for a hang, hence
`--hang-timeout`, and an endless loop for work, which the worker's lifetime ends.

A parent-death signal would reach the child, but not what the child has started. So the child asks the kernel to send its whole process group SIGKILL when a pipe from the worker closes.

## Equal keys

pyarrow has no hash function to call. `zlib.crc32` on each value took 0.76 s for 4 million strings, in which time a link carries 59 MB, so the worker hashes the buffers: 0.31 s.

Ranks may hold one key as `int32`, `int64`, a float or a decimal. Casting all to `float64` would make those agree, but puts up to 1,024 consecutive large ids on one rank. A number's residue
modulo 2⁶¹-1 is exact for all of them and for times in any unit, and a unit or a scale is one multiplication.

What the test of all types found:

- pyarrow cannot take rows from views or run-end encoded arrays, and its cast from a list view to a list silently drops elements. We rebuild those.
- A dictionary of an extension type can be written to a stream and not read back. We decode it.
- Every rank was sent all of every dictionary: 219 MB in that test on 5 ranks. With large dictionaries cut down to the entries in use, it is 65.

## The shuffle's speed

One worker divides, sends and takes in about 190 MB/s with no link in the way, so doing that first and sending afterwards would give 70% of 625 Mbit/s at best (a calculation). The table goes in pieces of 4 MiB, and
the worker answers a piece before it sends it. `bench/run python` measures the result:

| On 12 shared cores, of which 1 to 7 were idle | Runs |
|---|---|
| Shuffle of 250 MB a rank at 625 Mbit/s, 4 ranks, share of the link | 0.75, 0.84, 0.90, 0.93, 0.95, 0.95 |
| The same by a key of text | 0.79, 0.80, 0.86, 0.88, 0.91, 0.94 |
| 8 ranks; 16 ranks | 0.61, 0.70, 0.90; 0.30, 0.38, 0.47 |
| 16 ranks with a quarter of the link and of the rows; Go's bare all-to-all there | 0.71, 0.74, 0.76; 0.78, 0.79 |
| Barrier of 4 ranks, ms; Go's | 0.52 to 1.03; 0.32 to 0.54 |
| Barrier of 16 ranks, ms; Go's | 1.5 to 4.1; 1.0 to 1.9 |
| All-reduce of 64 MiB on 8 ranks, times a ring's bound | 1.09 to 1.64, median 1.21 of nine |

A gigabyte costs 3.4 s of CPU in Python and 5 in the worker, so a full link takes two thirds of a core, and the runs on 8 and 16 ranks were short of cores.

- Huge pages for large values, and a larger socket buffer, cut what the bridge adds to 64 MiB from about 0.15 s to 0.09.
- Reusing the worker's buffers, and sparing Python a copy, changed nothing that we could measure. Both were dropped.
- Batches of 64 KiB for 256 used 2 to 3 points more of the link in Go's all-to-all, and a quarter more of the worker's CPU here. We kept 256.

## A death that redid nothing

With `--recovery round`, the first fault run failed: a replacement gathered its predecessor's random number as its own, and raised. Its worker had died while there was no
coordinator, and the next one opened the old attempt. The digests would have kept that round from being saved, but the exception came first. Now a coordinator that takes over
redoes the round if any revocation is newer than the log. Our first version of that sent nobody the roster, which the simulator found within 100 seeds.

## Lambda

Lambda unpacks 250 MB at most, and pyarrow, DuckDB and our executable are 279. A container image has room, but needs Docker and a registry. Removing pyarrow's headers and Flight would just fit those two, and not a third.
So the packages are a zip inside the zip, which the handler unpacks into `/tmp` when Lambda's own Python imports it, before it becomes the worker by `exec`.
