# Polars could not read a program's output

A Python job committed files of different schemas, on which Polars, DuckDB or the next Lockstep job raised.

**Found by** an independent review of users' programs: one rank's frame had a missing value, so pandas made floats of its integers. Decimals of two widths, a later file that lacks a column, and a file with no rows went the same way.

**Cause.** The job only checked that pyarrow and DuckDB could cast each file to the first one's types. Polars casts nothing between files, and Lockstep does not mix integers and floats.

**Fix.** If the files' types differ, the job discards them, and further rounds write them again with the first file's columns. Each converted column is compared with the original by exact hashes, and a
value that would change fails the job. That replaces the rules which foresaw two readers' casts, so [exact mixes that those refused](python-output-of-mixed-numbers-is-refused.md) now run. A staged file cannot be read, so `r.write` also keeps a copy of each among the job's working files.

| Option | Why not |
|---|---|
| Fail whenever types differ | Stops ordinary pandas jobs, and only on the nights when a value is missing |
| Run the whole job again once the schema is known | Costs uniform jobs nothing, but doubles the others' time and side effects, and a step that is not deterministic may differ again |
| Copy only files that differ from the first | No rank knows the first file while it writes, and a plan can discard only the last round's files, or all |

**A try that failed.** We first compared the types that pyarrow reads from the copies. An older test then showed days rewritten as months: pandas registers its periods only when it first converts one, so the
rewriting process saw plain integers. Each file's extension types are now noted when it is written.

**Cost.** Every Python job sends its output to the store twice, side by side, and needs room for both until it has succeeded. A rank's state grows by about 100 bytes a file. If types differ, the output is read and written once more.
Two workers that write 265 MB to a directory took 3.2 to 4.4 s, and 3.3 to 5.1 s before, in three alternating runs under a load of 100 on 32 cores. Where the link is the limit, writing should take twice as long, which was not measured.

**Tests.** `test_every_reader_and_the_next_job_read_files_that_were_written_with_other_columns`, `test_files_are_given_one_schema_with_their_labels_though_a_worker_dies_meanwhile`, and
`test_files_of_different_types_are_committed_if_pyarrow_and_duckdb_get_every_value_back`, which now asks for one schema. Five exact mixes moved there from `test_a_mistake_fails_the_job_at_once`, which has values that would change in their place.

**Uploading once.** We later looked for a way to spare uniform jobs the copy, and built none of these. In each, a worker holds its files until it knows that they need no rewrite.

| Option | Why not |
|---|---|
| Upload the copies in the next round, if the plan asks | A death in between would lose a saved round |
| Have the plan redo the last round with copies | A job with mixed types, or in which only one rank returns true, would run a round twice with no fault |
| End every step with a reduction of the types | It looks best. But every round would pay for it, and in a program whose ranks disagree it could be paired with one of the program's own calls. It needs a channel of its own |
