# A read from an object's start accepted a reply with another range

**How it showed.** Our own test `TestEveryCallOutlastsAFaultThatPasses` made every kind of call to a scripted store that misbehaves in each of several ways. `ReadAt` at offset 0 returned the bytes from offset 8, and no error.

**Cause.** `Content-Range` was only looked at for later offsets, since a reply with the whole object will do for the first.

**Fix.** A reply that names another range is no answer at any offset, and is asked for again. At later offsets it used to fail the call at once.

**Test.** `TestEveryCallOutlastsAFaultThatPasses` in `store`.

**Cost.** A store that always sends another range fails the call after a minute.
