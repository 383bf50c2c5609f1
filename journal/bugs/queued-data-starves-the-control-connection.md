# On links of 350 kbit/s or less, healthy workers were replaced as "stopped answering", and some still are as "cut off".

**How it showed.** Four workers exchange 100 KB with each other while all links are slowed to 200 kbit/s. In about half of the runs some were replaced, once all four. The job finished. Who found it was not recorded.

**Cause.** The control connection shares a link's queue with the data. The lab's queue holds at least 128 KiB, which is 5 s at that rate, in each direction. One burst fills it, and
heartbeats and acknowledgements stop for about 4 s. The detector waited twice as long while most workers were silent. But as soon as two had come back, it took the other two for dead.
And it learned nothing from that for the next burst.

**Fix.** A kernel gets twice the longest silence that it has come back from in the last one to two minutes, or that any other has in the last 10 to 20 s. In 12 runs of that job one worker was then replaced, as cut off, and in three at 350 kbit/s none.

**Test.** `TestAnswersThatWaitBehindDataCostNoWorker` in `internal/coordinator/detector`.

**Cost.** For up to two minutes after a worker has come back from over 1.25 s without an answer, it is found dead after twice that time, and not after 2.5 s. For up to 20 s the same holds for every worker.

**Review.** At first a kernel's silence was remembered for all of its life. After the workers had been cut off from the coordinator for 3 s and then for 6, a death 45 rounds later took 13 s to find.
It is now forgotten: `TestAnOutageDoesNotDelayTheFindingOfDeathsForGood`. After a worker's or the coordinator's pause, a takeover or a flush, a death took 2.5 to 3.1 s to find, and 3.0 s without any.

**Open.** It costs time only, in two ways.

With 300 KB in place of 100, the queues stay full. The mesh gives up a link in the first burst, and cannot make a new one through them for half a minute. In most runs a worker is then replaced as cut off, and
the others follow because the new one's links are far better.

A single worker that is so slow is replaced at its first burst. Its link passes 64 KiB at a time, so for 2.6 s nobody gets a byte from it, and no peer could tell it from a dead one.

Traffic with the store does the same. We ran joins of 0.9 and 2.6 MB on S3 with two workers at 100 kbit/s, on a busy machine. Of 12, three kept their workers and the others lost 2 to 15, most as dead or cut off, and at most one as far slower.
Nine ended within 13 minutes, and three were still saving rounds. Of six at b816a44, three failed because a rank lost 11 workers in one round. That limit and `--round-timeout` still end a job that gets nowhere.

**Tries that failed.** Taking no pair for broken while the job still moved data, if one end had been slow to answer. Five runs of eight then kept their workers. But two of those took six minutes and three had not ended after seven,
where the replacements end the job in one to three. The links need 72 s for the data, and spent the rest largely on sending things again. The cure is congestion control by delay across all of a worker's connections, which we have not tried.

**With the store as a route.** A pair that has lost its link now goes through the store. With a directory, which the lab does not cap, that job kept its workers in two runs: one ended after 110 s, and one was stopped at 170.
With S3 behind the same links, one run of three replaced a worker as not reaching the store, and two were still waiting for their uploads when we stopped them at 200 s. With `--require-direct` all three replaced workers, so the script gives that.
