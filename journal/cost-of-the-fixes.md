# What the fixes after b816a44 cost

`bench/run --repeats 1 slice:flat partitioned:sorted-flat` ran on b816a44 and on 6637674 in turn, three times each, on an idle machine of 32 cores. Every answer was verified.
The figures are medians, with their ranges.

| | b816a44 | 6637674 |
|---|---|---|
| The slice, seconds | 12.1 (12.0 to 13.8) | 31.8 (30.9 to 32.0) |
| of which the rounds' work | 9.9 (9.1 to 11.2) | 9.8 (9.7 to 10.3) |
| Requests for each worker | 31 | 150 |
| A sorted join of 100M rows on 8 workers, seconds | 8.7 (8.6 to 8.7) | 16.2 (15.5 to 17.5) |

The rounds take as long as before. What grew is the time outside them, and the reads: the coordinator now reads every output file back before `_SUCCESS`, in order to
[find damage on the store's disk](bugs/bit-flipped-in-a-staged-part.md). It does so on every S3 server but Amazon's, and the benchmarks' server is not Amazon's, although it is given S3's delays and limits.
We have not timed the same commit without that step, so the figures do not show what Amazon's S3 would take.

The output grew too. With 5M rows, `nightly`'s went from 252 MB to 268 [for fastparquet's sake](bugs/fastparquet-misreads-the-default-output.md), and then to 301
once [every lookup kept its table's order](bugs/sorted-by-day-loses-its-order.md). That last change came after 6637674, so the times above are without it.

## After the later fixes

The same runs were made again with 52fd81f, on a machine that was somewhat slower for both. The ratios have not grown.

| | b816a44 | 52fd81f |
|---|---|---|
| The slice, seconds | 14.2 (13.1 to 15.3) | 35.0 (34.4 to 35.9) |
| of which the rounds' work | 11.4 (9.9 to 12.9) | 12.6 (12.1 to 12.6) |
| Requests for each worker | 31 | 152 |
| The sorted join, seconds | 10.3 (10.2 to 10.6) | 18.5 (18.0 to 19.8) |

And again with 205dc6a. The ratios are about those of the first table.

| | b816a44 | 205dc6a |
|---|---|---|
| The slice, seconds | 12.0 (11.2 to 14.5) | 33.0 (32.8 to 33.1) |
| of which the rounds' work | 9.3 (8.5 to 11.9) | 10.7 (10.5 to 11.4) |
| Requests for each worker | 31 | 151 |
| The sorted join, seconds | 8.8 (8.4 to 9.1) | 17.0 (16.3 to 18.5) |

And last with f8ffc3c, which changes none of that.

| | b816a44 | f8ffc3c |
|---|---|---|
| The slice, seconds | 11.9 (11.7 to 13.9) | 32.8 (31.9 to 33.1) |
| of which the rounds' work | 8.9 (8.9 to 11.0) | 10.8 (10.4 to 11.2) |
| Requests for each worker | 31 | 152 |
| The sorted join, seconds | 8.9 (8.7 to 8.9) | 16.6 (16.5 to 16.9) |

Each bug's entry has its own costs. Those of [very wide tables](bugs/wide-table-kills-small-workers.md) and of [links that all lose packets](bugs/lossy-worker-stalls-a-program.md) are the largest.
