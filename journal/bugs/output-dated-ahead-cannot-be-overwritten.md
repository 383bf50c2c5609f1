# An output that was dated ahead could not be overwritten

`--overwrite` took an output with a date in the future for the work of a later command, and was refused until that date.

**How it showed.** An independent test of the fixes dated an output behind versitygw an hour ahead. Release 08eb69c1 replaced it.

**Cause.** Any date after the command's start counted as later work.

**Fix.** Only dates between the command's start and its own in-use mark count. It listed the objects before it wrote the mark, so a later date comes from another clock.

**Cost.** None measured.

**Test.** `TestAnOutputThatIsDatedAfterTheMarkIsReplaced`.
