# A connection that the store closed was taken for the end of the rows, and the round was saved without them

**How it showed.** An independent review had the inputs' store hang up for 64 s. The job did all its other rounds, failed at its last check, and failed there at every resume.

**Cause.** The transport's error wraps `io.EOF`, and `Segment.Read` ended at any error that did. Only the end of the job compared the rows that were read with those that were given out.

**Fix.** A segment ends by its count of rows alone. The store turns a connection's end into `ErrSilent`, which wraps no EOF, and so does the exchange with a context's cause, which a collective would have taken for its last batch. Before a rank reports a round, `checkAccounted` requires that it has read all rows of its share or left them, and in a lookup that it has looked up each. Otherwise its worker is replaced, and the round is not saved.

**Test.** `TestAnErrorThatWrapsEOFDoesNotEndASegment`, `TestAConnectionThatEndsIsNotTheEndOfTheData`, `TestAnErrorThatWrapsEOFIsNotTheLastBatch` and `TestARankAccountsForEveryRowThatItWasGiven`. `TestARoundIsNotSavedWithRowsThatARankDidNotAccountFor` in `join` runs a job.

**Cost.** None.
