# A fourth independent check, and tests that fail by chance

## The problem

CI had passed three times and then failed, in a test of seals. Meanwhile spools and partitioned outputs got seals, lookups a filter, and the dealer a gauge of links and two new reasons to end a round.
The checker, a model, wrote none of that. It read the tests for ways to fail by chance, repeated them on four busy cores, and ran [the recorder](third-independent-check.md) again. Its verdicts are model-labelled.

## Tests that failed by chance

Both were in `test/conformance`, and both asked more of S3 than it gives.

| Test | Cause | Now |
|---|---|---|
| Any seal can be published | A lost reply to the request that begins an upload leaves a twin | The seal's own upload must go. A twin from before may stay |
| What follows a published seal never counts, 6 times in 25 | versitygw makes an upload's folder anew if a part lands after the completion, so `Finish` succeeded | With no part in flight `Finish` must still fail. After the race the object must be unchanged, and the whole upload must not be publishable. 120 of 120 passed |

The second had never failed in CI. It took busy cores and a loop over that one test. **Loop over a new test that races two calls: a few runs of all of CI say little about it.**

## What else was repeated

Fault scenarios passed 321 times, which covered 120 of them. Most of the cheaper suites that had changed passed 3 to 40 times each. That rules out a failure in one run of ten for only a few tests, so we also read the margins from kept records.

| Suspected race | Margin |
|---|---|
| `*-deaths-as-it-is-dealt` needs a ninth seal, and a round that lasts 200 ms beyond the seventh | 24 and 29 seals, and 3 s |
| `prefixes-of-several-dead-workers` needs eight seals | 19 |
| A shuffle under deaths is given up if no bucket is done after about 4.4 s, which `*-one-after-another-*` would fail | The first was done after 0.9 to 1.5 s, in ten runs |
| A successor must come before its rank is closed, or a later fault finds no event | The coordinator's grace of 1 s |
| A healthy rank may be late, and `requireLocalCost` forbids that it loses work | Not measured, and never seen. It stays strict |

`spilled-inner` and `spilled-full` did run out of their 180 s, in three runs in which up to a dozen jobs shared four cores. The build from before these changes did so too. With two cores each they take about 50 s, so nothing was changed. They exchange through the store, and slow down more than other scenarios when cores are short.

## Made strict again

- **A dead worker's rows must change rank.** Its successor cannot read the share, so that is certain. The first try failed, and showed that the test's deaths were none: the step was called off first, and told the dealer that it had dropped its rows.
- **Match flags that a shuffle loses** must be told again, or be saved by other ranks beside their own. Any deal had been enough. We did not see this one fail.
- **The budget of requests still grows with each deal.** A deal is a forecast on a real clock, so no record proves one needless. `TestWorkersThatAreAlikeAreDealtNothing` holds that on paper.

## The runs

275 runs were spread over five commits, and 727 of their 980 faults landed. 47 of them were on the last, "State TPC-H's figures, and what stands in the way of their goal". **Every answer was exact, nothing was lost, and every run ended.**
The recorder is not in this repository, so they cannot be repeated from here.

| Path | Runs that took it |
|---|--:|
| Work was dealt; a takeover; the store as a route | 123; 67; 88 |
| A spill; recut chunks; a filter of absent keys | 53; 9; 54 |
| A file that is a sealed prefix | 26 |
| A dead worker's spool counts; so does its seal of several files | 15; 7 |

| Also | Result |
|---|---|
| 21 commits to Delta and Iceberg tables, while workers, coordinators and callers were killed | Exact and made once. A polling reader saw only the table before or after. Six Delta and three Iceberg commits had a sealed prefix |
| Printed answers, bad text, damaged gzip, and VCF with BED, under faults | Exact, or failed with nothing committed |
| Finished outputs of b816a44, 767092a9, 08eb69c1 and 46f0165c | Read, verified and overwritten |
| 88 queries aimed at the new rewrites: pruning by a small table's keys, shared parts, moved left joins, unequal correlations | 84 equal DuckDB's, and 2 are refused. In 2 a subquery borrows both 0.0 and -0.0, and DuckDB gives both the answer for the first. Ours is each row's own |

These gave facts on 89 of 172 promises. Not judged were security, deployment, most of tables' formats and types, most of the programs' API, and the tunnel's timers. The recorder does not note whether a round was ended for slow links or for deaths, so we cannot say how often that happened.
We read the changes to the dealer, to sealed spools, haste and the filter, and `loading.go`, `slow.go` and the new plan for the store. We found no wrong answer and no hang there.

Two alarms were false. A new rule expected the summary of a job that was already finished to name the store's route, in 11 runs. And pyarrow's own uploads get status 400 from a versitygw that keeps connections alive, also with no job running. That failed one more commit, which said so, and which passed on a server without that option.

## The older cases

286 were run, on two commits from before the last changes, and without the ten that measure speed. 270 hold.

| Cases | Why not as they stand |
|--:|---|
| 6, which hold | They resume a job that now needs a run id, and were given one |
| 1, which holds | It looked for files in `accepted` events, and now looks in `sealed` ones |
| 1 | It needs a run id through Go's API, and was not mended |
| 3 | They show known issues, as at 0.1.0 |
| 4 | They cannot tell, or need MinIO or LocalStack |
| 2 | They wait for a leftover round, which dealing has replaced. They have no counterpart |
| 5 | They are Go tests of packages that have moved, and do not build |
| 1 | 144 workers on dropped shortcuts: it failed once and its control once, on starved cores. It was not run after shortcuts became a choice |

The eight that were not mended have been since: see [the-manual-against-the-product.md](the-manual-against-the-product.md#the-older-cases).
