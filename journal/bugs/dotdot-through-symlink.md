# `..` after a symbolic link named another directory than it does for every other program

**How it showed.** An independent review ran a join with `../left` and `--out ../joined --overwrite` from a directory that was reached through a link. It read other tables and replaced another job's output, with status 0.

**Cause.** `filepath.Abs` joins a name to `$PWD` and removes `..` as text. The Python package did the same with `os.path.abspath`.

**Fix.** `store.Absolute` and `store.Open` resolve a link that precedes `..`, and so do the Python package and the name of a Python program. Other links keep their spelling. A `file://` URL becomes the same path.

**Test.** `TestALocationHasOneName` in `store`, and `test_dot_dot_after_a_link_is_the_directory_above_its_target` in the Python package.

**Cost.** A job whose tables were given as `file://` URLs is now known by their paths.
