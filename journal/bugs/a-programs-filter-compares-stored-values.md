# A program's filter compared stored values

The `where` of `r.read` and `input.Read` ignored collations, the order of categories and Spark's legacy calendar, so it chose the wrong rows with status 0.

**Found by.** It was left when [queries and joins learned what a column means](../meaning-in-the-type.md).

**How it showed.** `level > 'low'` was accepted for the categories low and high, and went by their text. A join refused the same filter.

**Cause.** A join's filter is checked by the coordinator, which has read all footers. A program's is first known in a step, and a worker has only the schema.

**Fix.** The check depends on a column and three facts: whether the comparison is one of order, has text, and has an old date. The coordinator runs the join's check for each kind,
and sends the refusals with the table's description. A step looks its comparisons up there.

**Options not tried.** To send the meanings would need an encoding of `table.Column`, which holds functions that read files. To refuse every filter of such a column would stop right jobs, such as `level = 'low'`.

**A wrong guess.** The test first expected a refusal for an old timestamp with no zone. A join accepts that too.

**Cost.** A program's first plan reads the start of each ordered categorical of pandas in each row group, even if no step filters by it. This was not measured. The description has one more optional field.

**Test.** `test_a_filter_refuses_what_the_stored_values_cannot_answer` in `python/tests/test_read.py`.
