# A node without the list used its stale copy

If nodes lacked a declared `@FILE`, a step could open their stale copy of a listed file, and the job committed with status 0.

**Found by.** An independent test of the newest fixes.

**Cause.** [Excusing a missing list](list-on-the-submitter-fails-a-program.md) excused all its files too. The wrong guess was that a step can learn their names only from the list.

**Fix.** The plan has the local paths that the list names. The list and its files are checked apart, and only the list may be missing.

**Cost.** Every plan carries those paths, compressed.

**Test.** `test_a_node_without_the_list_must_have_the_bytes_of_the_files_in_it`.
