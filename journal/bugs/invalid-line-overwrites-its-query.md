# An invalid line wrote its report over its own query

`sql -f q.sql --report q.sql` was refused for `-f`, and its report replaced the query.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** An invalid line [now writes its report over other text](forgotten-report-name-spoils-the-program.md), and cannot tell which of its words are inputs.

**Fix.** It spares a file that any other of its words names.

**Cost.** None.

**Test.** `TestALineThatIsNotUnderstoodSparesWhatMayBeItsInput` in `cmd/lockstep`.
