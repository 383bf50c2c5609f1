# Through the store, a round was saved although a receiver lacked sends that their rank said it had made

**How it showed.** It was found by reading, and the comment of `Abandon` admitted it. A worker abandons its sends, a receiver finishes without them, and the worker dies. Its replacement sends everything, and so tells the plan that nothing is left. If another rank has abandoned too, the totals are not compared. With `--exchange direct` that round is redone. With `--exchange store` the job succeeded without those batches. The join was not affected, as its planner checks the same of its results. Who found it was not recorded.

**Cause.** Through the store, an abandoned stream looked like an empty one, so no checkpoint named its sender.

**Fix.** The rank sends each of its receivers a message that says so, in the objects in which its batches would have gone. A flag on the stream of pointers would not do: with two levels only the rank in between would see it, and that rank's replacement might not.

**Test.** `TestARoundIsRedoneIfAReplacementMakesSendsThatWereAbandoned`, and for two levels `TestTheStoreTellsEveryReceiverWhoHasAbandoned`.

**Cost.** A rank that abandons an all-to-all writes one small object, and each receiver reads its range. The objects have one more flag. They are read only by the workers of one run, so no version was raised.
