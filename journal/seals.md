# Seals: a durable beginning of a file counts

**Problem.** A rank's files counted whole or not at all, so a death lost a whole share, and a slow rank had to throw away what it had written.
Ending a file after every wave would cure that, at three writes a file where a worker has 3.5 a second, and with fourteen times the files.

## The design

A *seal* ends a part of the upload, after a Parquet footer for all row groups so far. Parts 1 to k are then a whole file, and S3 completes an upload
with any first parts of it. So a seal costs one footer and no request beyond the part, and nothing has to be written after its worker's death.

| Layer | Does |
|---|---|
| `store` | `Upload.Seal` gives a `Staged` for the bytes so far, with their own size, hash and sums. Publishing, the recheck and the inventory needed no change on S3 |
| `worker` | Sends a seal once it is durable, numbered, again on each connection, and before the checkpoint |
| `coordinator/machine` | Keeps an attempt's seals, shows them to the program's dealer and planner, and puts the kept ones into the save as ordinary files |
| `hive` | Writes the footer, or ends the file where a seal is not possible |

Since a kept seal is an ordinary file of the log, `_SUCCESS`, `verify`, rollbacks and the commits to tables go by the prefix without knowing of seals.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| S3's least part | An upload that expects seals never cuts off a part unless 5 MiB stay behind, so any wave of that size can be sealed | Sending a short last part and then its bytes again under another number: with checksums, part numbers must be consecutive. Padding: up to 5 MiB of link a seal |
| A wave that is too small | The writer goes on without a seal, or ends the file. The caller decides | |
| A directory | An open seal is published as a copy of the first bytes. A file that has ended is linked, as before | Cutting the file: a paused writer has it open, and would write into the published file |
| The fence for that copy | Copies lie in a folder for each upload, which `Discard` removes after the upload | A plain temporary file: a publisher that was paused in the copy could link it after the upload had been discarded |
| A replacement's file names | It begins above every number that a seal of its rank can name | The incarnation in the name, which changes a format that users see |
| Orders | The latest one says everything, so it can be repeated and need not be numbered | A queue of deals, with acknowledgements |
| A worker that is adopted after a takeover, and proves to have been replaced | Its seals are dropped before the round opens, and cost the attempt afterwards | Letting the dealer forget seals, for a case that needs two faults at once |
| Many parts at once | Parts of sealed uploads go a few at a time, in order. Eight that share a link would all become durable at the end | |
| Dead footers | A seal must follow 50 times its footer's bytes, so they are at most 2% | |

## Who takes such files

versitygw, MinIO and LocalStack publish any of four seals, also while the writer goes on (`test/conformance`). Amazon's S3 documents the same, and has not been tried.
DuckDB, pyarrow, Polars, fastparquet and Spark read files with dead footers, and their prefixes; Spark also with splits of 100 kB (`internal/data/parquet/interop`).

The test of the stores found one mistake: the check before an overwrite compared *all* of an upload's parts with the log's, and so called a sound prefix damaged.
