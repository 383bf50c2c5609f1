# An output's enum had another order in older Polars

Polars before 1.32 silently sorted an enum that had passed through a job by the order in which its values first came, or raised.

**Found by** an independent test of the clients.

**Cause.** Those releases take the dictionary page for the enum's values. Ours had only those that were used, as they came.

**Fix.** Each dictionary of an enum begins with all of its values, in their order. The chunk's bounds used to come from the dictionary, so for these columns they now come from the rows.

**What is left.** An enum of over 1 MiB is not repeated in each row group, and an output with `--plain-encoding` has no dictionaries.

**Cost.** A comparison for each value of an enum.

**Test.** `test_an_enums_dictionary_has_its_order_and_its_bounds_only_what_is_there`.

**Still open,** and expected to fail: `test/known/testdata/slow/older-polars-misreads-some-enums.py`.

**Programs are not mended.** A second test found that `r.read` gives dictionaries in the order of appearance, so a step on Polars 1.26 or 1.30 finds `mid` the greatest of low, mid and high, and so does a reader of its copy. To try: give such a column its enum's values as its dictionary, in `_read.py`.
