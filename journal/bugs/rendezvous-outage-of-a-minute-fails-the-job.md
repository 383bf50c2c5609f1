# A minute without the rendezvous failed the job

A job failed with "workers failed 3 times" if its rendezvous was out for over a minute while workers were replaced, whatever its `--round-timeout` was.

**Found by.** Two independent tests of long outages. In one the workers were paused for that minute, and the reason ended in `%!w(<nil>)`.

**Cause.** A worker gave up registering after a minute, and reported that as it would a step's error.

**Fix.** The worker reports it as an `Outage`, which costs the worker and counts no strike. It counts only while no worker of the run has ever registered, since that looks like a wrong address.
A coordinator that takes over from one that had workers cannot know, so it waits, and does the same for a store that no worker reaches. The minute is counted in ticks, so that a pause is no part of it.

**Relatives.** Two other outages counted as errors, and are now reported the same way: a Python process that a signal has stopped, and an upload that was given up because a part went unanswered.

**Not chosen.** A worker could wait without end. But it may be the only one whose network is bad, and with no peer to report it nothing would replace it.

**Cost.** After a takeover, a wrong address of the rendezvous or the store takes `--round-timeout` to fail the job. So does a Python step that always stops itself.

**Still counted.** A directory's I/O errors, and links that deliver nothing through two generations of workers: see [giving up](../giving-up.md#what-stays).

**Tests.** `TestNoScheduleOfOutagesAndPausesAddsAStrike`, `TestAWorkerTellsAnOutageFromAFault`, `TestARendezvousThatIsOnlySilentIsNamedAfterAMinute` and `test_a_process_may_be_paused_any_number_of_times`.
