# A rank that was nearly done left its rows, because bytes that waited for their part to fill counted as a slow upload.

**How it showed.** On an overloaded machine, our own test `workers-killed-at-every-event-in-one-round-by-default` failed now and then: a rank that no fault had hit left its rows as late.
In a trace, one had matched 60% of its rows and needed about 1.3 s more, where 2.5 s would have been allowed. It reckoned with over 4 s.

**Cause.** A rank took half of its work to be sending, and measured that by the part of its file that had been sent. But nothing is sent until a part is full.
Until then its speed seemed to be half of what it was, and over half of its work seemed to be left.

**Fix.** While a rank has no transfer with the store, it goes by its matching alone if that says less.

**Test.** `TestBytesThatWaitForTheirPartToFillDoNotMakeARankLate` in `join/internal/exec`.
Of 31 traces of ranks that left their rows in that fault run, at load averages of up to 420, the new estimate is within what was allowed in 22.

**Cost.** A rank that is short of CPU leaves its rows later. One that gets far less than the others still leaves them, as it is meant to, so that fault run can still fail on an overloaded machine.
