# Groups that were made again did not add up

A `GROUP BY` whose morsels were made again in a leftover round, or with more memory, failed for good with "N rows were sent, but M were received".

**Who found it.** An independent review of the engine, on files with large dictionary pages.

**Cause.** A reader whose pages pass `PageBytes` reads in slabs, which moves the ends of its batches, and `Combine` lets out its partial groups between batches. `PageBytes` came from the worker's memory, divided by its cores and by the matchers of the round at hand. So the buckets that took a pass late got other partial groups than those that were counted.

**Fix.** [What a morsel gives depends on its plan alone](../a-morsel-is-its-plan.md). A Filling's `PageBytes` comes from the memory and the matchers for which its pass was planned. The worker's own memory sets only `ColumnBytes`, the limit for one column that is read by itself. That says whether a file can be read, and moves no batch, so a job that fails for a large page can still be resumed with more memory.

**A second cause.** Reading the other operators for the same mistake showed one more. A lookup in a broadcast table sizes its batches by a bound on the table's widest row. That bound was summed up batch by batch, and a new worker reads the table in the batches of its own round. It is now the true widest row. The new test fails with only this left unfixed.

**Cost.** A worker with fewer cores than its plan has matchers gives each reader less room for pages than before, and so reads in slabs sooner. A broadcast takes one more pass over its rows' offsets. Neither was measured.

**Test.** `TestAMorselThatIsMadeAgainWithOtherMemoryCoresAndBatchesIsTheSame`, and `TestMoreRoomForOneColumnLetsAFileBeReadButMovesNoBatch`.
