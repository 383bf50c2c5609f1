# A join whose partition nearly filled workers of 96 MiB lost them while it probed, and could fail.

**How it showed.** Three workers of 96 MiB joined 95,000 rows of 330 bytes with 1.5 million rows of 70. A shuffle failed after 18 kills or more, and a lookup finished after 5 to 9. b816a44 finished them after 7 and 2. Who found it was not recorded.

**Cause.** A round was planned to fill 70% of the replay buffer, whatever else the worker held. The parts of a worker add up to more than its heap, and the more so the smaller it is.
Heap profiles showed 15 to 26 MiB of sent frames beside the partition, the input's pages and an upload.

**Fix.** What moving rows takes in any case comes out of what a probe round sends, as far as the partition leaves no room for it. Both now end with no kill, at peaks of 85 and 92 MiB.

**Test.** `TestARoundSendsLessIfThePartitionFillsASmallWorker` in `join/internal/planner`.

**Cost.** Such a job has more rounds and files: the shuffle 9 files where it had 3, and the lookup 33 where it had 12. At 64 MiB that is so with any partition, unless the whole job fits one round, which is planned as before but for the cases below. From about 350 MiB on nothing changes.

**Review.** A shuffle that just fitted one round still lost workers: four of 64 MiB joined 70,000 rows of 340 bytes with 88,000. A worker was killed in 29 of 60 runs, up to seven in one,
and in 5 of 60 at b816a44, both built with cgo. Every run ended with status 0. Such a round now sends less too if the partition takes over half of its room, so that job has six rounds where it had two.
None of 20 runs lost a worker, at peaks of 51 to 55 MiB. See `TestAShuffleThatBuildsAndProbesAtOnceSendsLessIfThePartitionFillsASmallWorker`.

**Second review.** So did one of many columns with a smaller partition: seven workers of 64 MiB joined 7,000 rows of 400 columns with 7,500. Built with cgo, it lost workers in all of 11 runs and failed in 6, and it failed in all of 4 at b816a44.
A shuffle with more than one column for each 4 MiB of memory now sends less as well, which matters only below about 100 MiB. That job has 14 files where it had 7, and none of 4 runs lost a worker.
See `TestAShuffleOfHundredsOfColumnsThatBuildsAndProbesAtOnceSendsNoMoreThanAProbeRound`. A job whose one round an earlier build has planned keeps that plan when it is resumed, so it needs more `--memory` or `--overwrite`.

**Tries that failed.** The same for a lookup. One whose heavy key the first sample had missed then gave up its table's order.
