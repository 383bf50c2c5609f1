# An Answer and `r.read` shifted old dates

A date that Spark wrote as 1000-03-01 in its legacy calendar was 1000-03-07 in an `Answer`, and in a program's rows.

**Found by** an independent test of the clients. The printed answer was right.

**Cause.** A job copies such values with their footer's mark, which Spark and our printer obey. Arrow does not, and what a step computes keeps no mark.

**Fix.** A program's reader converts the values, for Go and Python, and describes them as proleptic. A query whose result is only an `Answer` converts them in its last step.

**Not chosen.** Converting in Python would need the table of Spark's zones a second time. Converting every output would end the copying of chunks for Spark's tables.

**`result.dataset()`** is pyarrow's reading of an output that is right for Spark, and pyarrow cannot convert. At first it was left with the stored values. Now it raises if the footer has the mark and a value is that old, and names the query that converts. The mark alone cannot decide: every INT96 of Spark 2 has it, and no statistics. So such columns are read once.

**Cost.** Only for such columns, of which a step gets no dictionary.

**Test.** `test_python_gets_old_legacy_values_as_spark_reads_them`, `test_a_dataset_raises_only_for_legacy_values_that_it_would_shift`.

**Still open,** and expected to fail: `test_a_result_s_dataset_has_old_legacy_dates_as_spark_reads_them`.
