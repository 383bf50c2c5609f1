# A rank that had waited for the others' keys could no longer find itself late, and held its round up for 65 s.

**How it showed.** In one run of `right-join-loses-match-flags-by-lookup`, the rank whose flags the store does not take waited until it was replaced. In others it went on without them.

**Cause.** A rank that is done with its rows before it has heard all keys calls `Rest`, and then counts as finished. So the coordinator never told it that most others had finished.
But it still has to save its flags, or to write its rows without a partner.

**Fix.** A rank that has rested is told how many have not finished, resting or not, once those are few.

**Test.** `TestARankThatHasRestedHearsWhenItIsTheLastToFinish`.
