# A job whose output location was not UTF-8 wrote to another directory, and succeeded

**How it showed.** An independent review gave `--out` a Latin-1 name. The status was 0, and the output was in a directory with U+FFFD in its name.

**Cause.** The location reaches the coordinator and the workers as JSON, which replaces such bytes without an error.

**Fix.** `Job.check` refuses a location whose absolute name is not UTF-8, so a working directory of that kind counts too, and likewise a program's name. The lab refuses such an executable. `wire.CheckText` is the one check.

**Test.** `TestAnOutputLocationThatIsNotUTF8IsRefusedAndNothingIsWritten`.

**Cost.** Such a location cannot be used, but for a link to it. It never could.
