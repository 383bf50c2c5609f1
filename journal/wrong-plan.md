# When `auto` took the wrong plan

**Problem.** In a full join of 1.5M with 200,000 rows, on 9 workers of 192 MiB at 20 Mbit/s, 200 build rows of 128 kB have one key, which three probe rows ask for.
`auto` chose the lookup, found twice that the answers did not fit, and shuffled what was left. If the table was sorted, it had promised an order that it then lost.

Each figure is one run on a busy machine, from a directory.

| The large values | `auto` before | After | Shuffle |
|---|---|---|---|
| Repeat a short text | 45 and 67 s | 1.7 | 1.6 |
| The same, with a sorted probe table | 45 | 2.6 | 1.8 |

We expected a fault of the estimates, since no sample sees a key's bytes. There were three other causes.

- **A frame that compressed more than 512 times was sent uncompressed**, to bound what a damaged one can allocate. A shuffle mixes such rows with others,
  but an answer has nothing else, and so took 25 MB of its owner's link six times. Now such a frame is padded to the bound.
- **An owner sent answers that could never fit.** It now refuses a key whose rows exceed a wave's memory, and the planner shuffles those ranks' rows at once. With values
  that do not compress, `--plan lookup` then takes 7.9 s to the shuffle's 7.0.
- **The model charged a directory's bytes to the link**, which they do not cross. That added the same large term to both plans, so a lookup was "within 1.2 times" or
  "within 3 times" of a shuffle that was far faster.

We did not try to predict such a key from the gap between the mean and the median row. Any table of uneven lengths has that gap, and would lose its order.
So a sorted table with such a key still loses the order of the shares that ask for it, and the summary says so. `test/known/testdata/heavy-key-loses-a-lookups-order.py` shows it.

## Drawn tables

`make cliffs FLAGS="--plans --count 30"` ran at a load average of 50 to 130 on 32 cores, where two runs of one plan differed by up to 1.85 times. The median ratio was 1.09.
Of the 29 tables that were timed, `auto` chose the slower plan by more than 1.25 times, with no order to keep, on two. Table 28 did not do so again.
On table 12 two workers were replaced as slow, which the check counts as a failure.

**Table 19 is a miss, of 3.4 to 4 times.** 2% of its rows match, and a partner has 675 columns. The lookup spends 7 of its 10 s on matching, where the model
expects the same CPU of both plans; we think that each batch has too few matches for so many columns. The model also took every row to match, and so said 37 s against 36. With the pilot sample's count
it said 1.1 against 1.2 and chose the same, so we left that out.
