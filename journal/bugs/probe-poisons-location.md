# A location that was once refused for a store without create-once stayed refused when the store had it

**How it showed.** An independent review ran a job on a store that ignored `If-None-Match`, and again when it honoured it.

**Cause.** The test always tried to write the same second text. The first run had left that there, and finding its own bytes is success to `Create`.

**Fix.** The second text is random.

**Test.** `TestAStoreThatHasLearnedCreateOnceIsAccepted` in `test/conformance`.

**Cost.** None.
