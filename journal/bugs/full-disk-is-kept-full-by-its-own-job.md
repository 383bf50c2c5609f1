# A job that failed on a full disk keeps it full with its own unsaved files, even under `--overwrite`

A job that had failed on a full disk could not resume, because its own unsaved files kept the disk full.

**Found by.** An independent review of the promises.

**How it showed.** A join that needs 66 MiB failed three times on a disk of 100 MiB that was half full. With the disk to itself it failed four more times, and held 98 MiB. In one run of seven it did finish.

**Cause.** The files of attempts that were never saved are removed only after the commit. So each try at a round needs its room again.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/full-disk-is-kept-full-by-its-own-job.py) is expected to fail. `make known` runs it.
