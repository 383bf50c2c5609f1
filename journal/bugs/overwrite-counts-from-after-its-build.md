# An overwrite counted from after its build

An `--overwrite` deleted an output that was made or restored while it built its program or waited for a list of files.

**Found by.** An independent test of backups and restores. Release 08eb69c1 has the bug too.

**Cause.** A command's time was taken when it called `Run`, which comes after its flags are read and its program is built. Only the Python client told an earlier one.

**Fix.** The command notes the time and the output's directory as its process starts. To find `--out` that early it parses its line once without setting any flag. A parser that knows only `--out` would have been simpler, but would take `--args --out=x` for the output.

**Cost.** One more parse of the line.

**Test.** `TestAnOverwriteCountsFromTheStartOfItsProcess` in `cmd/lockstep`.
