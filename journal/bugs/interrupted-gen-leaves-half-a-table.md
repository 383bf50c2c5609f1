# An interrupted `gen` left half a table that looked whole

After Ctrl-C, `gen` left some of a table's files, which a query read with status 0, and its own command was refused.

**Found by** an independent review of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** `gen` publishes each file by itself, and kept no sign of being unfinished.

**Fix.** Each table has `_generating/` from before its first file until all files of both have been listed. Lockstep refuses to read such a table.

**Going on.** The marks hold the command's settings, and the same command goes on, with their seed if it names none. It makes every file again, and accepts one that is there only if it has the same bytes. So it saves no time, but needs no claim and no log: two commands that run at once write the same files, and one whose upload the other has discarded makes that file once more. A place with marks and no file is still refused, since its `gen` may yet take the marks away.

**A try that failed.** The mark first held the command, and the same one went on with the tables. That [took other files for its own](gen-takes-other-files-for-its-own.md), and [failed a `gen` that still ran](repeated-gen-fails-the-one-that-runs.md). We wrongly concluded that doing it rightly needs a claim and a log, as a job has. Removing the files when `gen` fails would not do either: a late worker could then leave one with no mark.

**Cost.** Two writes, two listings and two removals.

**Tests.** `place_test.go` in `internal/programs/workload`.
