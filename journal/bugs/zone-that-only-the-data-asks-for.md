# Local time that a program does not name got the old answer

A Python job is resumed or reported under another `TZ` if only its data makes NumPy or pandas use local time.

**Found by.** A review of the rule for variables.

**Cause.** Whether `TZ` counts is guessed from the program's text, unless it imports a library other than Python's own, pyarrow, pandas and NumPy. `imaplib.Time2Internaldate` got past that, as does `"today"` from a file.

**Fix.** The guess now knows more modules of the standard library that use local time, and looks for `now` and `today` in `--args`.

**Left open.** Text in the data can still ask for it. C converts times with no audit event, so a step's use cannot be recorded. Counting `TZ` for all who import NumPy or pandas would bring back [the refusal of jobs that use no local time](changed-variable-still-gets-the-old-answer.md). `logging` does not count either, since its times seldom reach an output.

**Cost.** Programs with those modules are not resumed under another `TZ`.

**Tests.** `test_the_zone_counts_if_the_standard_library_uses_it`, `test_gap_the_zone_counts_if_only_the_data_asks_for_it`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
