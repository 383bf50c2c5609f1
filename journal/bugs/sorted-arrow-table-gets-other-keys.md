# A sorted Arrow table got other rows' keys

A pyarrow table whose named range index was only in pandas' metadata got a column made up from that range, even after its rows had been sorted.

An independent test of the fix to [a lost index](a-named-index-is-lost-if-a-column-has-its-name.md) found it: samples were joined with other samples' ages. It was never released.

Our wrong guess was that a range of the right length still describes the rows. `sort_by` and `take` keep the metadata, and nothing shows whether they were used.

Such a table is now refused, as its own file is. If the range has another length, or a column has its name, it is dropped. A pandas frame is not affected, since its index is really there.

The other option was to drop the index always, as 08eb69c1 did. That loses without a word what its owner takes for a column. The cost of refusing is that a join on another key needs `replace_schema_metadata()` or `preserve_index=True`.

Shown by `test_an_index_in_an_arrow_table_s_metadata_labels_no_rows` in `python/tests/test_frames_as_files.py`.
