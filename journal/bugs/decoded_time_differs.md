# A time in a zone with seconds in its offset was decoded as another instant

**How it showed.** An independent review encoded a time in Monrovia in 1970, and it came back 30 s off.

**Cause.** Times are encoded as RFC 3339, whose offsets are whole minutes.

**Fix.** `Encode` refuses such a time, wherever it is in the value, and says to pass its `UTC()`. The encoding cannot keep both the instant and the local time, and to change either silently could change a date.

**Test.** `TestAValueThatWouldChangeIsRefusedAndNoOther`.

**Cost.** A value that has times in it is walked once more.
