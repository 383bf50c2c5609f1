# A dry run refused a finished job for `--max-rows`, though a run reports it as done

**How it showed.** After a join of 100 rows, the same command with `--dry-run --max-rows 1` was refused. Who found it was not recorded.

**Cause.** The dry run held its estimate to the limits even if the output was committed.

**Fix.** No limit on rows or cost applies to the estimate of a finished job.

**Test.** `TestNoLimitRefusesADryRunOfAFinishedJoin` in `join`.

**Cost.** None.
