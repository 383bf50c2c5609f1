# `status` passed a backup of two nights

`status` said "succeeded" of a location whose `_SUCCESS` stood over the files of two jobs.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A location that was overwritten each night was backed up by a copy that deletes nothing. DuckDB got every row twice from the backup. Release 08eb69c1 has the bug too.

**Cause.** `status` looked for the files that `_SUCCESS` lists, and for no others.

**Fix.** It says that the job has failed, and names the file, if any visible Parquet file is named for a job and is not listed. Other files are let be, since people put notes beside an output, or make it a Delta table and append to that.

**Test.** `TestStatusNamesAnotherNightsFileInABackup` in `internal/location`.
