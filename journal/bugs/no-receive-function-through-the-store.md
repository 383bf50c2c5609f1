# Through the store, `ManyToMany` failed if a rank that is no receiver gave no receive function

**How it showed.** An independent review passed nil there. The job ran with direct exchange, and with `--exchange store` it failed as not deterministic.

**Cause.** Through the store every rank has a stream from every other, if only an empty one. With nil, the rank took none, as in a replay, so the digests did not add up.

**Fix.** Outside a replay, such a rank takes part with a function that reads nothing.

**Test.** `TestARankThatIsNoReceiverNeedsNoReceiveFunction`.

**Cost.** None.
