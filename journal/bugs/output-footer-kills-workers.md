# Workers were killed for the memory that their output's footer took.

**How it showed.** A review of [the fix for fastparquet](fastparquet-misreads-the-default-output.md) found it. A join of 40,000 rows with 600 columns of strings, on a worker of 128 MiB, lost its worker again and again once its row groups had become smaller.

**Cause.** A writer holds about 600 bytes for each column of each row group until its file ends, and a rank wrote one file in a round, however many row groups that was.

**Fix.** A file ends once its footer takes a sixteenth of the worker's memory, and the rank begins another. The names of such files did not sort in order from the eleventh on, although `OutputIn` says that they do, so from there their number is 9000010 and so on.

**Test.** `TestAFileEndsBeforeItsFooterFillsTheWorker` and `TestFilesOfOnePositionSortAsTheyWereBegun`.

**Cost.** That join writes nine files, not one. A worker of 8 GiB begins a second after about 900,000 column chunks.
