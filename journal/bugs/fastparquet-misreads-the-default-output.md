# fastparquet silently read wrong values from the default output.

**How it showed.** An independent review read a join of the generated tables: whole columns were wrong, or the reader crashed.

**Cause.** The files were valid. fastparquet overflows on delta-coded differences of over 28 bits. Under pandas 3 it also loses a column's strings if some pages use a dictionary and others do not, even in different row groups or files. And it learns a time zone only from pandas' metadata.

**Fix.** A page with a wider difference stays plain. Strings always use a dictionary, since workers cannot agree on anything else while they write; a row group ends when its dictionaries have taken its room. An output with a zoned timestamp has pandas' metadata for it. `--plain-encoding` is unchanged.

**Test.** `TestIntegersThatLieCloseAreDeltaCodedUnlessSomeJump`, `TestEveryPageOfStringsUsesADictionary`, and fastparquet itself in `make interop`.

**Cost.** The output of `nightly` is 6% larger: 268 MB for 252, at 5 million rows on two workers, in 80 row groups for 55. Strings that never repeat make smaller row groups: about 210 for 50 in a table of 600 such columns, on a worker of 128 MiB.

**Review.** Such strings made dictionary pages as large as a row group. Workers of 96 MiB could not read an output with pages of 16 MB, though they read the same rows before. A row group now ends once a dictionary has 4 MiB of strings that seldom repeat, or 16 MiB of any: `TestADictionaryOfStringsDoesNotGrowWithTheRowGroup`. At 64 MiB the join reads that output again, and [so does `verify --workers`](verify-long-list-kills-workers.md). The smaller row groups also brought out [a footer's growth](output-footer-kills-workers.md).

**Later.** The planner now [decides once for the job](../partner-dictionaries.md) which strings are plain, which takes back that cost.
