# Leaving work in any stage

**Problem.** A rank could leave its rows only in a lookup, and only once it had its answers. It then knew exactly how many rows remained, and depended on
nobody. Now it may leave in a shuffle too, and while it waits for the network. Three things would look like a stall to the old rule:

| | Now |
|---|---|
| It has done no row yet, so it has no speed | It expects to need half of the others' time, and as long again as it is overdue |
| A shuffle's rows are an estimate, and it gets more | While bytes still come after the estimated rows, its history begins anew |
| It shares its makers' links with the other ranks | It has 0.3 s after most have finished, and its speed since then counts if that is the better one |

We foresaw the first two, and unit tests alone show them. The third came from clean shuffles that took a leftover round. In a trace, a rank that had waited for its makers went from 71% to 84%
of its rows in 0.1 s once the others had finished. It was told to leave at that moment, by its speed over the last second, and the round ended about 0.1 s later.

16 workers with links of 160 Mbit/s joined 24 million rows with 3.6 million, in turn. Other work kept the load at 130 to 330 on 32 cores, so the seconds
show only large differences. Median (least to most):

| | Old executor | Without the third | With it |
|---|--:|--:|--:|
| Clean shuffles that took a leftover round | | 2 of 5 | 0 of 5, and 0 of 5 more |
| Lookup, one link at a tenth, 3 runs | 15.4 (14.2 to 16.5) | 7.8 (7.7 to 7.8) | 6.8 (4.8 to 9.2) |
| Shuffle, the same | 16.4 (16.4 to 17.0) | 7.4 (7.3 to 11.9) | 8.1 (7.9 to 8.6) |

A rank that really is late leaves up to 0.3 s later for it. The last third of the healthy ranks may still be finishing then.
