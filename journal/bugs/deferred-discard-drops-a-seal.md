# A deferred Discard dropped a seal

A step that had `defer f.Discard()` and did not read its seal's channel committed none of its rows, with status 0 and no fault.

**Found by** an independent review of the Go API. Four ranks wrote 4,000 lines, and the output had none.

**Cause.** One call had two meanings. To a program, `Discard` is the clean-up that does nothing after success. To the engine it meant "this work is called off", so it aborted the upload under a seal that was on its way, and the step's end excused that seal. A seal with a zero `Prefix` was dropped as silently, since its error went only to the channel.

**Fix.** `Discard` waits until the seals that name its file have been sent. A step that returns nil fails if any seal was not sent. The engine has a call of its own, `Withdraw`, which is the only excuse.

**Not chosen.** A `Discard` that returns at once and aborts later. The usual `defer cancel()` of the file's context would then fail the step.

**Cost.** None for the engine. A program that read a seal's error and went on must now call `Withdraw`.

**Tests.** `TestADeferredDiscardLeavesASealAlone` and `TestOnlyWithdrawExcusesASealThatIsNeverSent` in `test/api`.
