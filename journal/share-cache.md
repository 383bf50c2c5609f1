# Read the share once, but only when the store says so

The cache [has since been deleted](deletions.md): a rank now always [reads its share once](waves.md).

## The problem

A [lookup](lookup.md) reads each row group's keys first, by a request of their own, and then everything. For the main job that is
about 100 requests a worker, and a prefix of S3 takes 5,500 a second. We gave 64 workers on 16 test machines the limit that each of
1,000 would have. The keys, which take 3 s without it, took 11.5 s, and three requests in five were repeats after a 503.

## The other design

Fetch the whole share in large blocks, take the keys from those, and keep the blocks until the answers are in. It takes
half the requests and 11% fewer bytes, and 270 MB more memory. But nothing is written until all is read.

| Seconds, a run each; not all verified | Keys first | Read once |
|---|--:|--:|
| 64 workers of 625 Mbit/s under the model, with the limit of 1,000 | 25.9, 26.2 | 23.3, 23.0 |
| The same workers, on a store with no limit | 14.7 | 16.0 |
| 256 workers packed on the same machines, no limit | 61.5, 61.3, 61.1 | 105.8, 65.2, 67.5, 71.6 |

We had expected the packed machines to like it, as their limit is bytes. But their store takes writes more slowly than it
serves reads, so a phase of writes alone is slow. The burst of reads also left some workers so short of their link that two or three were replaced, in two of the three runs that allowed it. The third figure is on the grid.

## What we do

Our first version chose in the planner, from the number of row groups. That assumes that every S3 service has one prefix's limit,
which SeaweedFS and a bucket that AWS has already partitioned do not. Now the planner only sets memory aside where the limit could matter. A worker
reads keys first, and fills the cache while its store answers 503. What it sends is the same either way, so each worker can decide alone.

There is no cache when only some columns are chosen, since it would fetch the others too.

Left over: about 40 requests a worker even with the cache, a quarter of them for footers that the coordinator has read already.
