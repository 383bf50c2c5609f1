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
