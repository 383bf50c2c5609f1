# A second `--left-where` silently replaced the first.

**How it showed.** An independent review gave two filters, and got the rows of the second alone.

**Cause.** They were plain string flags, of which the last wins.

**Fix.** Filters add up with AND, in `join` and `verify`. Of the other flags, lists add up already, and a setting such as `--memory` takes its last value, as is usual. `--args`, `--faults`, `--env-file` and `--requirements` cannot add up, so a second value is refused. So is a second value of one setting in an `--env-file`.

**Test.** `TestRepeatedFiltersAddUp` and `TestWhatCannotAddUpIsNotDroppedSilently`.

**Cost.** A position in an error counts in the combined expression, which the error quotes from.
