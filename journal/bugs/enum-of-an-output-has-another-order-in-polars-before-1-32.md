# An output's enum had another order in older Polars

Polars before 1.32 silently sorted an enum that had passed through a job by the order in which its values first came, or raised.

**Found by** an independent test of the clients.

**Cause.** Those releases take the dictionary page for the enum's values. Ours had only those that were used, as they came.

**Fix.** Each dictionary of an enum begins with all of its values, in their order. The chunk's bounds used to come from the dictionary, so for these columns they now come from the rows.

**What is left.** An enum of over 1 MiB is not repeated in each row group, and an output with `--plain-encoding` has no dictionaries.

**Cost.** A comparison for each value of an enum.

**Test.** `test_an_enums_dictionary_has_its_order_and_its_bounds_only_what_is_there`.

**Still open,** and expected to fail: `test/known/testdata/slow/older-polars-misreads-some-enums.py`.

**Programs.** A second test found that `r.read` gives dictionaries in the order of appearance, so a step on Polars 1.26 or 1.30 finds `mid` the greatest of low, mid and high, and so does a reader of its copy.
`r.read`, `r.shuffle` and `r.write` now give each enum its values as its dictionary, at any depth. That costs a lookup for each entry and a copy of the indexes. We ran a step and read its output with Polars 1.31.
`test_an_enums_dictionary_has_its_order_in_a_step_and_in_its_output`, which also found [two bugs in lists](enum-in-a-list-loses-its-order-in-a-program.md).

**Values that seldom repeat.** Trying an enum of 60,000 genes showed that a column of unique strings got no dictionary at all, as after a `GROUP BY`. An enum now always gets one, so such an output is larger by its dictionaries. `test_an_enum_whose_values_do_not_repeat_has_its_dictionary_too`.

**What we tried for the rest.** With plain pages, no Arrow schema gives Polars 1.31 the order:

| The field is | Polars 1.31 | Polars 2.2 |
|---|---|---|
| A dictionary with the old note | Raises, or through pyarrow has the order of appearance | Right |
| A dictionary with the new note | A categorical in the order of appearance | Right |
| Text with either note | Text, in the alphabet's order | The same, so the enum is lost |

So only a dictionary page helps, which `--plain-encoding` is there to leave out. An enum of over 1 MiB could have one, but every reader would pay that for each row group.
