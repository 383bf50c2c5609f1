# An Answer lost its types

As the next call's table, an `Answer` had BLOBs for its UUIDs, so a filter or a join by their text found nothing.

**Found by** an independent review of the Python client. JSON, INTERVAL, VARIANT and TIMETZ were lost too.

**Cause.** A pyarrow dataset drops Arrow's extension types unless it is told otherwise, and Arrow has no type for the last three.

**Fix.** An answer is read with the extension types. `result.dataset()` is not: pyarrow could then no longer filter it by such a column, as an independent test showed, and a job takes a dataset's types from its files anyway. If writing the Arrow schema back would lose any annotation of the file, the `Answer` keeps its Parquet bytes, and the next call gets those.

**Tries that failed.** pandas cannot convert a list of UUIDs of that type, so the frames get text. Spelling each in Python took 13 s for 3 million, so Arrow does it. `Schema.empty_table` fails for one too.
Keeping the bytes always would be simpler, but they differ between runs of one query, and equal rows are to make the same job.

**Cost.** An answer with such a type is held twice, once compressed.

**Test.** `test_an_answer_has_its_types_as_the_next_calls_table`.
