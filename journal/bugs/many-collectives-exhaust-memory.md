# A round of very many collectives had its workers killed for their memory

**How it showed.** An independent review broadcast one byte 300,000 times among 5 workers of 128 MiB.

**Cause.** A sender remembered every stream until the round ended, also once its batches were discarded, and counted none of that.

**Fix.** Beyond eight for each rank, a stream takes 256 bytes of the replay buffer. Once that has overflowed, the streams that their receivers have done with are forgotten, and a replacement that asks for one has the round redone. A receiver says so of a complete stream, which covers all before it. A collective waits for room before it begins, since it may send no batch at all. The case now peaks at 52 MiB.

**Test.** `TestASenderRemembersNoMoreStreamsThanItsReplayBufferHolds`, `TestALargeBatchDoesNotWaitForEverForEarlierStreamsToBeForgotten`.

**Cost.** A round of very many small collectives overflows its replay buffer about three times as soon, after which a death costs the round. The list of calls still grows, by 4 bytes a collective in a worker and 8 in the coordinator.
