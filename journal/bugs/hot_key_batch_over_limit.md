# A hot key failed every attempt of a shuffle from about 1,008 ranks

**How it showed.** An independent review shuffled one hot key with the buffers of a job of 1,100 workers. Every attempt failed with "a batch of N bytes is over the limit".

**Cause.** A shuffle's outbox holds 256 KiB for each rank, and all that waited for one rank became one message. With a hot key that is the whole outbox, and a message may have 256 MiB.

**Fix.** A message ends once it has a batch's bytes of rows, and the rest follows in others. Bare keys, which had the same flaw, are cut likewise. Where the cuts fall depends only on the rows and the plan, so a replay sends the same bytes.

**Test.** `TestAHotKeyIsShuffledWithTheBuffersOfALargeJob` in join. `TestAShuffleSendsAFullOutboxInSeveralMessages` in join checks the answer when messages are cut, and `TestAReplayCutsAShufflesMessagesInTheSamePlaces` that a death then costs no round.

**Cost.** None was measured. With evenly spread keys a message is smaller than a batch, and is not cut.
