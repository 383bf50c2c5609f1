# A join ran out of memory with the number of workers that its refusal had asked for

**How it showed.** An independent review ran a full join on keys of 128 bytes.

**Cause.** A key that the output has is held once more, in the rows. Workers counted that, and the planner did not.

**Fix.** The planner counts it, with a margin of 5%, wherever the usual margin of 20% does not cover it.

**Test.** `TestTheWorkersThatARefusalAsksForHoldLongKeys` in join.

**Cost.** A job with long keys that filled over 95% of its workers' room is now refused, with a number that will do.
