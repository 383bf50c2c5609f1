# A table on standard input was another file

`/dev/stdin#format=csv` read the coordinator's own input, and gave no rows.

**Found by** an independent review of the text readers.

**Cause.** The coordinator is another process, and any text passes for a header.

**Fix.** A file of text is refused if the way to it, links included, leads through `/dev/stdin`, `/dev/fd` or `/proc/self`.

**Cost.** One `readlink` for each local file and directory.

**Test.** `TestANameThatMeansAnotherFileInEachProcessIsRefused`.
