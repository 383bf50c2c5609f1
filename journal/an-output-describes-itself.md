# An output's files describe themselves

**Problem.** The next job needs two things that Parquet does not keep: [the types of the partition columns](bugs/own-partitions-change-type-in-the-next-job.md), and
[a checksum of each footer](bugs/damaged-output-is-read-by-the-next-job.md). An independent review got wrong answers for want of each, and proposed to put both into `_SUCCESS`.

| Place | For | Against |
|---|---|---|
| `_SUCCESS` | One record, which is read anyway. It would also tell two files of one size and count apart | It is made from the log alone, so the log, the workers' reports and the public API would all have to learn about Parquet. Copies of the files, and those in a Delta or Iceberg table, have no `_SUCCESS`. Workers read footers again, and would need each hash in their plans |
| The footer's metadata | It travels with the file | A footer cannot simply hold its own hash. pyarrow carries metadata over to files that it writes |
| Bytes before the footer | No reader looks there, and they come with the request for the footer. They can be added to a finished file, such as pyarrow's in a Python program, since no offset moves | A tool may rewrite the footer in place, and leave them |

**Chosen.** The types go into the metadata, and count only in a file that Lockstep wrote. The hash goes before the footer, with the footer's length, and counts only if that length is the footer's.
Only these were built. No format of the log or of `_SUCCESS` changes, and earlier outputs are read as before.
