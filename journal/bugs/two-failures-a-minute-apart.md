# Two failures a minute apart failed a long transfer that was making progress

**How it showed.** An independent review read `store/call.go`. On the fake clock, a ranged read whose connection broke every 70 s failed at the second break, though no byte had to be read twice.
So did an upload of a part, or a read of a whole object, whose second try broke after it had moved bytes for over a minute. A part has at least 5 MiB, which takes that long below 700 kbit/s.

**Cause.** The minute for which a call tries again ran from its first failure, whatever happened afterwards. Once it was over, the call also got no more hedges.

**Fix.** Progress makes a call forget its failures. For a ranged read that is each further 32 KiB in its buffer. Any other transfer begins again with each try, so there
a try counts as progress if it moved bytes for 15 s, and only five do. Either way a call ends. It still tries for at least a minute after its first failure, so no less is needed to call an object damaged.

**Test.** `TestARangedReadThatGetsOnOutlastsAnyNumberOfFailures`, `TestARangedReadFailsAMinuteAfterItsLastProgress` and `TestTheTimeOfALongTransferIsNotTakenForAnOutage` in `store`.
`TestALongTransferThatAlwaysFailsIsGivenUp` holds the limit.

**Cost.** On a slow link, a part that the store always refuses at its end is sent up to five more times before the call fails.
