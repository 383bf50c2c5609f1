# A list of keys with one on each line was cut after the first, and the join was on that alone

**How it showed.** An independent review gave `--on` the text of a file. The status was 0, and `verify`, which has the same flag, agreed. Lists of columns lost columns in the same way.

**Cause.** pflag reads a list as CSV, and takes only the first record.

**Fix.** Every flag that is a list takes each line as if it had been given by itself. A name in quotes may still have a newline in it.

**Test.** `TestAListOfSeveralLinesKeepsThemAll` in cmd/lockstep.

**Cost.** None.
