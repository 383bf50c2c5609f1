# A rank waited until the round timed out for a stream that a replacement would never send

**How it showed.** An independent review had a step choose its receivers at random, and killed two workers. The second replacement was told of the senders that the first worker had chosen.

**Cause.** A sender that lacked a stream always answered "nothing yet", also once it was past that operation. A `Broadcast` whose size changed with its root's worker could stall in the same way, and so could a first batch that the step changed after `Send`, which the receiver dropped again and again.

**Fix.** A sender knows which operations have all their streams. If it is asked for another, or a receiver gets a first batch that it cannot take, the attempt has diverged and the round is redone. That waits 5 s, so that ranks which call different collectives are named first. A broadcast counts two operations whatever its size. Through the store, a message from a rank that was not announced is a divergence too.

**Test.** `TestAStreamThatAReplacementNeverSendsCostsOnlyTheRound`, `TestAnAttemptFailsOnlyIfAStreamThatIsAwaitedCanNeverCome`.

**Cost.** Operations are numbered differently, in version 7 of the protocol. No frame is added.

**Review.** The check through the store had no test. It is now `TestAMessageThroughTheStoreIsNotTakenForAnotherSenders`. The 5 s begin only once a sender has ended the operation's sends or a digest is wrong, so no slowness starts them.
