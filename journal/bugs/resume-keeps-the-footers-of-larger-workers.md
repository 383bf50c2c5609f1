# A resume with less memory keeps the footers of larger workers

A join of files with footers of megabytes fails if it is resumed with far less memory, though a new job with that memory is exact.

**Found by** an independent test of resumes. 08eb69c1 has it too.

**How it showed.** 48 files had 400 row groups of 200 columns each. The job was begun with 8 GiB and resumed with 128 MiB, and three workers in a row were killed.

**Cause.** `fitFooters` runs only for the first plan. Which footers a worker keeps, and the room for them, stay as they were for the first workers.

**Open.** No fix has been tried. The catalog would have to keep each footer's size, so that a later plan can decide again.

**Test.** [Its script](../../test/known/testdata/slow/resume-keeps-the-footers-of-larger-workers.py) is expected to fail. `make known` runs it.
