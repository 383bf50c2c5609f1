# An invalid line still wrote its report over an input

A refused line overwrote a user's file that it named as `@list` or `-fFILE`, or that followed a `--report` with no value.

**Found by** an independent test of the second fixes. It was a regression.

**Cause.** [The first fix](invalid-line-overwrites-its-query.md) looked for the file among the line's words, and there are too many ways to spell one.

**Fix.** It goes by the file. An invalid line writes only over one that is empty, is a report, or has a name that ends in `.json`.

**Cost.** An invalid line leaves no report if its file has another name and holds other text. Nobody can take that for a success.

**Test.** `TestALineThatIsNotUnderstoodSparesWhatMayBeItsInput` in `cmd/lockstep`.
