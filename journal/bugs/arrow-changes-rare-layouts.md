# Three rare Arrow layouts reached another rank, or the output, with other values

**How it showed.** Drawn arrays of nested types, with offsets and NULLs at every level, were put through the shuffle, the encoding of values and `write`, and compared with what went in. Who found it was not recorded.

**Cause.** Arrow writes a dictionary of dictionaries to a stream and reads other values back. It changes the entries when it merges dictionaries of half floats. A dictionary of durations comes back from Parquet as bare numbers. And its cast of a map to a list moved run-end encoded values.

**Fix.** A table that a stream would not keep is pickled. The shuffle decodes such dictionaries, and `write` those of durations. A map is looked at as a list without a cast; if it is sliced and has run-end encoded values, the shuffle may raise.

**Test.** `half_floats` in `python/tests/programs/tables.py`, `python/tests/programs/values.py`, and `test_a_dictionary_of_durations_is_written_as_durations`.

**Cost.** None.
