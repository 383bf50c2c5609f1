# A program that parses dates was resumed in another time zone

A job that parsed "12:00 JST" with dateutil was resumed under another `TZ`, and committed a mixture.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** [`TZ` had just been made to count only if a program may use local time](changed-variable-still-gets-the-old-answer.md), and dateutil was trusted as a part of pandas. It knows a zone's name only if that is the local one.

**Fix.** `TZ` also counts if the program names dateutil or a way of pandas' to parse dates. This is still a guess from the text. Counting `TZ` always is the safe rule, but refused every resume from a machine in another zone.

**Cost.** None.

**Test.** `test_the_zone_counts_if_a_program_parses_dates`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
