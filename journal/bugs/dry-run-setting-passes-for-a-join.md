# Python's join returned a result although a setting had made it a dry run

**How it showed.** An independent review put `LOCKSTEP_DRY_RUN` in an `env_file`. `join` returned 0 rows, and nothing was written.

**Cause.** Only the keyword was refused, and a dry run's report says `succeeded`.

**Fix.** A report of a dry run raises `Refused`, which names the setting.

**Test.** `test_a_setting_that_asks_for_a_dry_run_does_not_pass_for_a_join`.

**Cost.** None.
