# Workers were killed for their memory if the smaller table was much larger than estimated

**How it showed.** An independent tester found that a lookup on two workers of 256 or 512 MiB lost up to 12 of them, and could fail, if the filter of the
smaller table passed only the later rows of each row group, and those nearly filled the partitions.

**Cause.** The pilot sample reads the first rows of row groups, so the partitions were planned to be empty. Their room was given to fetches and waves, but
a partition could still fill all of it. The same memory was given out twice, and nothing corrected the estimate.

**Fix.** A round builds a partition only up to `BuildRoom`: its room, less what was given to others. One that passes this gives the round up, as one that
does not fit always did. The planner takes the size that it had (`Job.Outgrown`), divides the memory and the rounds by that, and builds again.
This holds whatever made the estimate too low. It happens twice at most, and does not count towards the four tries at a table.

Two limits still go by the first estimate, since lowering them would fail jobs that ran: the largest row, and the memory in which a semi or anti join combines rows.
So does a third, the largest wave, but only once a lookup would otherwise shuffle and lose its order (`LargeWaves`). Waves are then planned for that room, and one that passes the smaller room is alone in memory.

**Test.** `TestAPartitionThatIsLargerThanEstimatedTakesNoMemoryThatOthersWereGiven` in join.

**Cost.** Nothing unless a partition passes its planned size by 3/16 of the worker's memory. Then the build is done again, and the job has the rounds and the smaller
waves that a right estimate would have given it. The tester's tables on a busy machine, in one run before and two after:

| Memory | Rows that pass | Before | After |
|---|---|---|---|
| 256 MiB | 15% | 2.9 s | 2.4 to 2.5 s, no round given up |
| 256 MiB | 30% | 4.4 s | 7.4 to 9.1 s |
| 256 MiB | 40% | 14.7 s, 7 kills | 8.8 to 9.7 s |
| 256 MiB, by shuffle | 40% | 3.3 s | 3.2 to 3.7 s |
| 512 MiB | 50% | 2.7 s | 3.3 to 3.9 s |
| 512 MiB | 85% | 9.9 s, 1 kill | 5.8 to 6.4 s |

**Tries that failed.** At first the combiner shrank with the other buffers. It then combined fewer rows, and a semi join that had fitted no longer did
(`TestACorrectedEstimateDoesNotMakeASemiJoinCombineFewerRows`).

The largest answer for one key shrank too. An independent tester found that a lookup with a key of 12 MB on workers of 256 MiB then shuffled and lost its order, and failed if a row of 9 MB
had to travel in that shuffle (`TestACorrectedEstimateDoesNotMakeALookupLoseTheOrderForOneKey`). The third limit mends that. It costs such a job at least one more round, and its small waves
took 7 to 19 s where the shuffle took about 3, in one run each on a busy machine. A large wave takes memory that the partition may be using, so the bound is tested and not proved:
no worker was killed in ten such joins, with keys of 13 to 33 MB. Five kept the order. The others shuffled, as did the three of them that were also run at 2c1eaeef.

Those small waves could also be too slow for the workers' lifetime, and nothing then turned to the shuffle. They now give way to it, as [the smallest waves](filter-makes-a-lookup-lose-its-order.md) do
and with the same test, but only when a round outlasts its workers for the second time, since half a round has fewer of them.

At first that try kept the count of failures, and so the 64 smallest waves. An independent tester found that with large compressed row groups and `--lifetime 6s` one of its rounds outlasted
the workers, and the shuffle then failed for the row of 9 MB. Now the try forgets the failures and plans its waves for the room that they may have (`TestALastTryWithLargeWavesHasFewerOfThem`); forgetting alone was not enough.
It also comes before the shuffle if the smallest waves were too slow (`TestLargeWavesAreTriedIfTheSmallestOutlastALife`). With zstd and lives of 5 s or more, the job finishes in about 17 s, against 4 s at 2c1eaeef.
A lookup that can never fit may take two more rounds, or one more lifetime, before it shuffles, and more waves use memory that the partition may be using.

**What that left.** If large waves outlasted the workers too, the shuffle still failed for such a row. Another tester showed that with lives of 4 s, and with gzip and lives of 15 s, or 60 s under the model of AWS. All three jobs finished at 2c1eaeef.
More `--memory` resumes such a job. The fix stays, since the bug that it mends needs only a filter, and no heavy key, large row or short life.

**Rejected.** Counting the passing rows again before every job with a filter mends only one reason for a low estimate, and would refuse jobs that fit without the planner's margin.

**Since spilling.** Large waves are gone, and such a lookup is [spilled](../planning-steps.md), not shuffled. With lives of 4 s on a busy machine the script's job finished in two runs of three, as it did before. In the third a round outlasted its workers four times.

**Why a round outlasted them four times.** We had blamed the spill. Printing the plans showed that the round was hardly made smaller: its tries had 500,000 rows three times, and then 333,333, always in 64 waves.

- The pace was measured against a round's cost with its waves, and the rounds were counted as if each had one. Now both have the waves.
- The answers for heavy keys are expected in every wave, so no wave ever seemed small enough, and any round got the most. Waves now stop shrinking once all else takes a sixteenth of their room.

The job then finished in one run of two, in about a minute on a very busy machine. A spilled row that is too large to send [is no longer shuffled](crashes-still-ration-groups-into-failing.md) either.
`TestALookupWithManySmallWavesGetsFewerRowsAndWavesAtEachOverrun` shows it.

**Open then.** In the other run its rounds were saved, but they had so few rows that the job failed and asked for a longer lifetime. Spilling before that verdict was not tried.

**No longer seen.** Its script, `large-waves-outlast-the-workers.py` in `test/known` at 46f0165c, finished in six runs of six on two busy cores. Two of those held the workers to a half and a quarter of a core, and with a quarter 0.1.0 fails.
We did not trace which change did that.
