# A fifth independent check, and the long targets

## The problem

The targets that CI leaves out had not run whole since the data path and the recovery were rewritten, and [the last check](fourth-independent-check.md) had facts on only 89 of 172 promises.
The checker, a model, wrote none of the code that it checked. It had four cores, which its own runs shared, so most targets ran smaller than their defaults. Its verdicts are model-labelled.

**No run gave a wrong answer or lost anything.** `make memory` found two regressions, of which one is fixed and one is open.

## The long targets

| Target | Commit | Size | Result |
|---|---|---|---|
| `stores` | 6447b8fe | Whole | Passed |
| `interop` | 6447b8fe | Whole | Passed |
| `fuzz` | 6447b8fe | All 28, each for 20 s on one core, where the default is a minute on all | Passed |
| `memory` | 6447b8fe | Whole: 28 pairs of tables and 14 scripts | **Four failed**: see below |
| `pairs` | 6447b8fe | Stopped after 1,350 jobs, in the fifth of up to 20 further laps | All exact. Three pairs had yet to meet |
| `mutants` | 6447b8fe to 10c0e10e | 97 of 103 | Two survived until their tests were mended |
| `drawn` | cc795bc2 | 40 jobs of 400 | Passed |
| `campaign` | 143fa453 | 5 runs of 100, on a fifth of the rows | Exact |
| `more-faults` | 143fa453 | About 90 scenarios by shuffle and 30 with `-every-leftover`, until they were stopped. 8 of 140 with lasting faults | None failed |
| `reuse` | 143fa453 | 30 pairs of jobs, paused as they publish. Not the larger simulation | Passed |
| `spilling` | | Not run | |

So `make review` has still not run whole, and none of these ran on the last commit.
The pairs that did not meet are a dealt morsel in an inner join that groups early, and flags that are told again in a semi or an anti join that reads slabs. Those two joins now give up flags that only the summary needs, so `make pairs` may well end with that gap.
The six mutants that did not run are all for drawn jobs, and take minutes each.

### What `make memory` found

| Job | Cause | Now |
|---|---|---|
| A sort on lives of 6 s failed in three runs of six | [An open pass outlasted its workers](bugs/an-open-pass-outlasts-its-workers.md) | Fixed. Only the smaller of the script's two tables was run again |
| A shuffle of 3,000 columns on 64 MiB, and strings of 15 MB on 128 MiB, lose workers | A worker is 2 to 4 MiB larger than 0.1.0's, which peaked at 61 to 63 and at 123 to 124 MiB | [Open](../README.md#known-issues) |
| A shuffle whose worker loses the store could not tell | Others now take its buckets, so no further round tells its keys | The script accepts either. That is less than it tested: telling on a real worker's memory is no longer sure to run |

Of the larger worker, 1 to 2 MiB is resident code. A profile of the wide job's heap showed 35 MB in twenty places, the largest of 4 MB, so there was no one thing to take back.
Dropping the executable's pages a second time, after the start, gained 1 MiB, and three runs of three then passed. We left that out: it would have been as marginal as 0.1.0, and a late change to every small worker.

### What the mutants found

| Mutant | Why no test noticed | Now |
|---|---|---|
| Tell the keys of another morsel | Its test's tables had come to get a [filter of absent keys](absent-keys.md), and a lookup with a filter keeps no keys | The test has a case without a filter |
| Take keys that were not heard for heard | The two tests that it ran seem no longer to have an owner that settles with keys missing | It runs the test of that very function. Drawn jobs catch it too, and commit no wrong row |
| Destroy uploads without reading the claim | It counted as caught, but only because Go's ten minutes ran out on busy cores | A longer timeout. The tests of reused locations do catch it |

**A new fast path can take an old test off the path that it was written for, and the test goes on passing.** CI only checks that each mutant still applies, so only running them shows that.

## Reading

We read three late changes for wrong answers and hangs, and found none: downloads and second copies that outlast a round, a second server that waits for its own fill, and the shorter wait before a packet is sent again.
We remarked that a rank that had been late would get its own remaining rows again, and now that happens only if most ranks were stopped. Downloads that are kept are in no reservation, so a worker may briefly hold twice its room for input.

## The recorded runs

44 runs followed the last planned change, one at a time beside CI: 26 at 10c0e10e, and 18 at 111bb4b2, which shortens that wait and is the last change to the product. 93 of their 126 faults landed.
**Every answer was exact, nothing was lost, and every run ended.** One more run failed, rightly, since we had given it a Python without NumPy. [The recorder](third-independent-check.md) is not in this repository.

| Path | Runs that took it |
|---|--:|
| Work was dealt; a takeover; the store as a route | 14; 10; 17 |
| A submitter behind NAT; a filter of absent keys; `--topology hybrid` | 12; 10; 5 |
| A round that the clock ended; a dead worker's seal | 2; 2 |
| A spill; recut chunks; a rollback; a dead worker's spool | 1 each |

The recorder had never drawn a round that the clock ends, nor that topology. It does not note whether a shortcut was used. Five more jobs with such rounds were exact on earlier commits, under deaths and takeovers around the minute.
Their links had 3 Mbit/s, and 14 of those rounds took 63 to 75 s. Five took 88 to 136 s. We did not trace why: a round is not ended before some rows count, and its workers then finish their morsels.

| Also, at 111bb4b2 | Result |
|---|---|
| Finished outputs of b816a44, 767092a9, 08eb69c1 and 46f0165c | Read, verified, and overwritten under faults |
| Four commits to Delta and Iceberg tables, under deaths | Exact, and made once |
| Printed answers, bad text, damaged gzip, and VCF with BED, under faults | Exact, or failed with nothing committed |

[The promises](../test/PROMISES.md) name some parts that no test holds. We tried these by hand, and all held:

| Promise | Tried |
|---|---|
| P108, an old or empty disk | The store is the one node with a disk. Its directory was put back by some rounds under four running jobs and between two runs of another, and emptied under a sixth. Each running job failed and said so, and the same command then gave the exact answer |
| P115 | A resume with other `--recheck` and flags for buckets did no saved round again |
| P119 | One worker wrote 4,096 partitions, and failed at 4,097 with nothing committed |
| P122 | A `LIMIT` and a range were answered from a file whose later row groups and unused column were rubbish |
| P87, P129 | 33 flags as variables in a file, and 57 as keywords in Python, were known |
| P134 | A rank's share was the same under two filters, other columns, and in seven parts |

## The promises

| Of 172 | Judged by |
|--:|---|
| 96 | Facts in those runs, on the last two commits |
| 73 | The 226 tests and scenarios that are named for them, which passed in `make test` at 10c0e10e, or for the fault runs at 111bb4b2. We read the results, and not whether each test is enough |
| 1 | P31, by `make interop` |
| 2 | Nothing here. P13 is the full job's time, and P89 is that the documents' figures were measured as they say |

Some are judged only in part. Nothing tried two machines' clocks (P140), timed a standby's 3 s (P141), or ran the lines of `--help` (P146). The template's policies (P77) were enforced by MinIO, and nothing has run on AWS.
