# What each deletion cost

Each of these had been added for one finding. We took them out together with the redesign, so the figures are of the whole, and not of one deletion at a time.
[large-requests](large-requests.md#what-each-deletion-cost) has those of the store's client, which were measured one by one.

| Deleted | In its place | Cost |
|---|---|---|
| Shares that shrank for a slow reader (`balance.go`) | A [leftover round](leftover-round.md), or a replacement | In a lookup a tenth of the CPU costs 1.0 to 2.5 s, where it cost 0 to 1. On the slice it cost up to 11 s in single runs, so the gauge of CPU may be missed there. A shuffle no longer relieves a rank that is only somewhat slow. We have not measured that |
| The share cache, and its switch on 503s | [Waves](waves.md), on every store | 0.7 s on the slice with no limit on requests. Before waves were even it was 1.5 s there, and 1.3 in `spread`. A worker's peak memory there is 1.4 GB, where it was 0.85 |
| The pacer's fitted model | One factor on the [cost function](planner-and-executor.md) | The tests of short lives pass. We have not timed them |
| Answers in several passes | Smaller waves, and then the shuffle | A round is spent on finding out. A row with more partners than fit costs a sorted table its order, and the report says so |
| Gauges of CPU and link, and the scan of sockets | [Work in hand](who-is-waited-for.md) | A slow link is found after about 2.3 s. A program must now ask for its slow workers to be replaced |
| The hedge ration, its override and hurried parts; part sizes that change | One threshold, one size | With the bound below, no clean run on the grid or on 250 workers had over 0.2 retries a worker |
| Small receive buffers on slow links | Nothing, at first | 5 s of 20 on 250 workers. They [came back](bytes-in-flight.md) as one rule for all links |

`join/`, `store/` and the code that judges slow workers had 12,048 lines without tests, and now have 12,047. That is hardly fewer. A second reading for dead and repeated code found 200 lines, and no more
without removing a feature. Over a quarter of `join/` reads tables and their metadata, which the redesign did not touch.

Running out of memory still has three responses. A lookup leaves its rows, a partition is built again with its heavy keys spread, and a page or a row that cannot fit fails the job.

## A search for 2,000 more lines

Narrowing the contracts was meant to leave 2,500 fewer lines of Go and Python than the 75,896 of 767092a9, without tests and without the reader that programs now use. It did not.
The log lost 1,430 lines and the scan of a program's sources 590. But the new rules need code too: about 490 lines to find a Python program's libraries, and more for committed files, fenced deletes and `verify`.
After this search there were 77,627 lines. The reader is about 1,260 of them, and the first parts of the next engine 500.

So we searched the rest, and found 100 lines.

| Deleted | Lines |
|---|---|
| The counts of a usage, listed once for adding and once for subtracting | 24 |
| Loops over a scan's batches in `verify` and the benchmark, which `EachBatch` has | 22 |
| A certificate without a version, `RowStore.Reset`, `AutoTopology`, and a second `sleep` in the store | 16 |
| The Parquet reader's own future, for `sync.OnceValues` | 12 |
| A copy of `mem.Head` | 11 |
| A second place that turned a step's panic into an error | 8 |
| Lambda's figures, written again in the launcher and the lab | 7 |

We had guessed that much was dead, or kept for old builds. Hardly any is.

- `deadcode` names only the public API, support for tests, and the next engine. A check of the whole program for functions, fields and constants that are never read or never set found two.
- `dupl`, at 45 tokens, finds four pairs, of 3 to 7 lines each. The functions that the tests of the join and the data packages never run can all be reached.
- We read over half of the lines. We left out the join's planner and executor and the rules for slow workers, which are to be replaced, and the Parquet writer, the model of S3 and `bench/`.

| Kept | About, in lines | Why |
|---|---|---|
| Packages that only tests use, such as `columnartest` | 710 | They count as product. To move them would delete nothing |
| The exchange through the store | 570 | It is a documented option |
| `tcpprobe` and `storeprobe` | 340 | They measure a new set of machines: see [machines](../docs/machines.md) |
| Passing over the claim of a job that was refused | 320 | A refused job must leave its location as it was |
| The forwarder's own `splice` | 120 | The standard library's holds two pipes for each connection |
| Encoding a pointer to the zero time, in `kept.go` | 75 | It works at 767092a9, and users would gain nothing by a break |
| Python's reading of the AWS settings | 55 | To ask the command would save half, and would turn to Amazon when the settings cannot be loaded. See [the bug](bugs/python-finds-another-server.md) |
| `verify`'s acceptance of wider types | 55 | It accepts the outputs of b816a44 |
| Finding the program behind a wrapper | 55 | `Job.Executable` may be a script |
| A worker's check of `Program.Version` | 15 | A version may be computed at run time, so the same bytes do not imply it |
| `verify`'s own reader and driver | | It must not share the join's mistakes |

More can go only with a feature, or with the join's executor when the next engine replaces it.
