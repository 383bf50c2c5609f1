# A shuffle cannot spread the heavy values of a computed key

One worker got all rows of a heavy key if that key was an expression.

**Found by.** It was a limit of [the design](../computed-keys.md).

**How it showed.** Nine rows in ten had one key. Joined on `abs(k)`, one of eight workers wrote 91% of the output.

**Cause.** Samples read only stored keys, and no structs or lists.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/computed-hot-key-is-not-spread.py) is expected to fail. `make known` runs it.
