# Rounds shrank to one row a rank, and the job neither finished nor failed

**How it showed.** In an independent review's rehearsal, workers spent 14 s of a life of 15 on loading, and every third try at a round outlasted them.

**Cause.** An overrun halved the round but did not count towards giving up, and any round that met its aim cleared the count.

**Fix.** The planner also counts how far rounds have shrunk and not grown again, overruns included. At a sixteenth, with over 20 rounds to follow, the job fails and says what lifetime it needs. That rehearsal now ends after 15 rounds.

**Test.** `TestRoundsThatShrinkByOverrunsDoNotShrinkToNothing` in join/internal/planner. `TestALongJobOutlivesManyOverrunsIfItsRoundsGrowAgain` guards the other side.

**Cost.** A long job that becomes 16 times as slow, step by step, now fails and must be resumed with a longer lifetime.

**Rejected.** Adding overruns to the old count would fail a long job at its first overrun. A least size for rounds would fail a job whose store has really become slow.

With this fix, the side `all` of `bench/run lives-groups`, unchanged, finished exactly in 954 s, with 17 rounds and 3 overruns. That is one run on a busy machine.
It had never been run to its end before, so the run does not show that the fix was needed for it.
