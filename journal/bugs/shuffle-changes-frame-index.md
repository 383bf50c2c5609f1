# A frame lost its index in a shuffle or a write if its labels were evenly spaced

**How it showed.** An independent review shuffled frames that were indexed by sample ids. Rows came back with NULL ids or with rank 0's, and `write` left the ids out.

**Cause.** pandas holds such labels as a range, which pyarrow keeps only in the schema's metadata. The shuffle kept rank 0's metadata for all rows. That also named each column's pandas type, so one rank's `int64` could turn another's `Int64` into floats.

**Fix.** A range becomes a column like any other index, unless it is 0, 1, 2 and has no name. In a shuffle even that one does if another rank's rows have labels. Each column keeps the description that fits the type that the ranks agree on.

**Test.** `labels` in `python/tests/programs/tables.py`, `nullable_integers` there, and `test_a_frame_is_written_with_its_labels_however_they_are_spaced`.

**Cost.** A shuffled slice of a frame, such as `frame[10:20]`, now has the column `__index_level_0__`, as a filtered frame always had. `reset_index(drop=True)` avoids it.

**Review.** `r.write(frame[r.rank::r.ranks])` had gained a column that the program never made. In a file, a range with no name stays in the metadata, as with pandas's `to_parquet`. `test_a_slice_of_a_frame_is_written_with_its_own_columns_alone`.
