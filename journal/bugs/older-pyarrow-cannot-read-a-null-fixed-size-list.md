# Older pyarrow cannot read a NULL fixed-size list

After an outer join leaves a fixed-size list NULL, pyarrow 22 to 25 raise on the output, which pyarrow 27 reads.

**Found by** an independent test of the clients.

**Cause.** `arrowField` keeps the fixed size in `ARROW:schema` also where the job can make the list NULL.

**Open.** No fix has been tried. It could be described as a plain list there.

**Test.** `test/known/testdata/slow/older-pyarrow-cannot-read-a-null-fixed-size-list.py`, which is expected to fail.
