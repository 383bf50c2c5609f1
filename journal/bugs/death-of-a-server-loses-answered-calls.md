# The death of a server loses the calls that it has answered

A Go program whose handler kept what it was sent ended with status 0 and too little, if a worker died in the round.

**Who found it.** An independent review of the core.

**How it showed.** Ranks handed keys to their owners with `Call`, and counted their sets after a barrier. After one kill the count was about 3,620 of 4,000.

**Cause.** By default only the dead rank's step runs again. Streams are replayed to it, but calls are not, and they are in no totals. The documents said only that a request may be handled twice. Python has no calls.

**Fix.** A round in which any step calls `Serve` is recovered as with `--recovery round`. Heartbeats and checkpoints tell the coordinator that a step serves, so it does not matter whether it hears of that before the death or after it, nor whether a takeover lies between. A step that begins after a death is cancelled at its `Serve`, since it could otherwise fail the job over an empty table before the redo came.

`ServeConfined` keeps the cheaper recovery, for a handler that keeps nothing, and for the engine, which makes up for lost match flags itself.

**Options not taken.**

- To keep requests and replay them. Their order among callers would differ, a reply that was used cannot be taken back, and memory would have no bound.
- To redo only if a caller had a reply from the dead worker. That misses a caller that has died too, a handler's own calls after its rank's checkpoint, and a dead caller whose replacement sends other requests to a server that has kept the first.

**Cost.** A death in such a round costs every rank's step. Messages to and from the coordinator have two more flags.

**Tests.** `TestADeathDoesNotLoseWhatHandlersHaveKept` fails without the fix. Also `TestADeathCostsARoundInWhichAStepServes`, `TestADeathCostsTheRoundIfOnlyTheLastCheckpointTellsOfTheCalls` and `TestWithServeConfinedADeathRunsOneStepAgain`. The older tests of calls that outlast their server pass with either, and now use `ServeConfined`, since only that still takes them down that path.
