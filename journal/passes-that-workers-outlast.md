# Passes that workers outlast

**Problem.** Lookups count by the wave, but a bucket takes a pass whole or not at all. With `--plan shuffle`, and one of 16 workers dying silently each second, a join of 17 s had not finished one bucket after 150 s.
A bucket needs one worker for all of the pass, and every maker's morsels. Each successor fetches everything again, which makes the others slower, so that more of them die first. Any large fill is the same, as for a sort.

## Options

| Option | Verdict |
|---|---|
| Seal a bucket after the nth morsel of every maker | Not built. Buckets would have different prefixes, each with its own balances and its own gaps in the match flags. And a prefix waits for every maker just as a pass does |
| Small passes always | Each costs a round, and a file for each rank, on all nights |
| **Small passes once workers keep dying** | The pass stays the piece that counts, and nothing new can count |

The dealer gives a round up when half of its workers, and at least four, have been replaced over more than 4 s before any bucket is done. Many deaths at one moment do not end it, since the others may be nearly through.
Nothing of that round counts, not even a seal that came meanwhile: a pass that some buckets have cannot be cut smaller. After two rounds that have counted nothing, no further one is given up.

Passes then take 15% of the time that a worker has lasted. That time is doubled after each round without a death. If nothing has counted yet, `--plan auto` takes a lookup that is up to three times as slow. That switch has not been timed.

## What it gains

3M x 450,000 rows on 16 workers at 16 Mbit/s, by shuffle. These are single runs on four busy cores, and the answers equal DuckDB's.

| | Seconds |
|---|--:|
| No deaths | 17 |
| A death each second, before | Not ended after 150 |
| Now | **83**, or 4.9 times |
| Now, beside another job that filled the cores | Not ended after 150, with two passes of three done |

A lookup takes 2.4 times, so **the shuffle still does not do as well.** The round that is given up costs 11 s, and then a pass of 3 s takes 11 to 17.
Three or four of the 16 ranks have no worker at any time. Every fetcher waits for each dead maker until a second maker has read its morsel again, and in one trace the first bucket of a fill of 1.7 s was done after 7.8.
Only when two thirds are through are the dead owners' buckets dealt, and a second server does its deals one after another, since the plan has memory for one output. Smaller passes would not shorten either wait.

## Left to do

[Makers now save their morsels](steady-deaths.md), so that such a round is seldom given up, and its known test takes 2.7 to 3.7 times. That still misses the goal of 2.5. Among more than 128 ranks they save nothing, and passes are cut as above.

- A pass that has outlasted its workers is halved by buckets, and what remains is halved again in each round. 16 buckets then take five rounds where two would do.
