# `r.shuffle` separated keys that round alike

Two shuffled tables whose keys DuckDB equates only by rounding, such as `'7.4'` and 7, joined to fewer rows on four workers than on one.

**Found by** an independent review of users' programs, also with a `FLOAT` and a `DECIMAL(9, 1)`. The job ended with status 0.

**Cause.** A key is placed by its exact value. [No placement can do better](../shuffle-places-text-by-its-value.md), since such equality is not transitive.

**Fix.** The ranks tell each other which roundings their keys' values and types allow, in the reduction that a shuffle makes anyway. On two ranks or more, the job fails if one step shuffles by keys of one name, and they are:

- text that is all numbers, and a type with fewer digits after the point, [if the step has loaded DuckDB](shuffle-by-a-key-that-was-cast-is-refused.md);
- a `float32` such as 0.1, and fractions in text or decimals;
- floats and integers that are both too large for the float to hold every integer.

**Open.** Keys of different names, or in different rounds, are not compared, and neither are dates with text that has a time. A shuffle never learns what it is joined with. A step that shuffles by
diagnosis codes such as `'250.1'` and then by patient makes the same calls as one that joins those two, and is exact. `test_gap_keys_of_two_names_that_round_alike_are_joined_or_refused` shows it.

**Cost.** A few passes over each key column, which were not timed. Unrelated keys that share a name and have such types fail the job, until one is renamed.

**Test.** `test_a_step_cannot_shuffle_by_one_key_in_types_that_are_compared_by_rounding`.

**Later.** Numbers and times are compared [by their types](../keys-that-round-alike.md), whatever their names and across rounds. Only text against a key of another name is left, as a stated limit.
