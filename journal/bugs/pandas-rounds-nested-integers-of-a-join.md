# pandas rounded the nested integers of a join

pandas read integers beyond 2^53 in a struct or a list as floats, once a join or another file had put a NULL among them.

**Found.** It was a known issue, for which an independent review wrote a case.

**Cause.** pandas' nullable dtypes were given only to whole columns, and a footer has none for a part of one.

**Fix.** The plan names the leaves that have such integers and no NULL in a file that pandas wrote. The job fails if it would write a NULL there.
The first idea was to refuse by the statistics, before the job. That would also refuse every left join in which all rows have a partner, and those are exact.

That left [a file with an empty list](pandas-rounds-integers-of-a-table-with-an-empty-list.md), which footers count as a NULL.

**Cost.** Such a job fails even if nobody would read it with pandas. With such a column, row groups are encoded again and not copied. That was not measured.

**Test.** `test_a_job_fails_at_a_null_that_makes_pandas_round_nested_integers` in `python/tests/test_meaning.py`.
