# An interrupted `gen` left half a table that looked whole

After Ctrl-C, `gen` left some of a table's files, which a query read with status 0, and its own command was refused.

**Found by** an independent review of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** `gen` publishes each file by itself, and kept no sign of being unfinished.

**Fix.** Each table has `_generating/spec.json` from before its first file until all files of both have been listed. Lockstep refuses to read such a table. The same command writes the rest, with the seed from that file if it names none. Another command is refused.

**Not chosen.** To remove the files when `gen` fails. A killed process cannot, and a removal could take somebody else's file.

**Cost.** Two writes, two listings and a removal. A repeated command makes every file again.

**Test.** `TestATableThatLacksAFileIsNotReadUntilTheSameCommandHasFinishedIt` in `internal/programs/workload`.
