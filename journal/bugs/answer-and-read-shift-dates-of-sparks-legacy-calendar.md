# An Answer and `r.read` shifted old dates

A date that Spark wrote as 1000-03-01 in its legacy calendar was 1000-03-07 in an `Answer`, and in a program's rows.

**Found by** an independent test of the clients. The printed answer was right.

**Cause.** A job copies such values with their footer's mark, which Spark and our printer obey. Arrow does not, and what a step computes keeps no mark.

**Fix.** A program's reader converts the values, for Go and Python, and describes them as proleptic. A query whose result is only an `Answer` converts them in its last step.

**Not chosen.** Converting in Python would need the table of Spark's zones a second time. Converting every output would end the copying of chunks for Spark's tables.

**What is left.** `result.dataset()` is pyarrow's reading of an output that is right for Spark, so it has the stored values, as pyarrow's reading of the input has.

**Cost.** Only for such columns, of which a step gets no dictionary.

**Test.** `test_python_gets_old_legacy_values_as_spark_reads_them`.

**Still open,** and expected to fail: `test_a_result_s_dataset_has_old_legacy_dates_as_spark_reads_them`.
