# DuckDB's variants were shredded apart

A DuckDB relation of over 122,880 rows was refused if its later variants had another shape than the first.

An independent test of the fixes to tables in memory found it. It was never released.

DuckDB writes each piece of such a relation, and chose a shredding from each piece's values, so their schemas differed. The pieces are now written unshredded.

The cost: the output's variants are unshredded too. Its size was not measured.

Shown by `test_variants_of_several_shapes_make_pieces_of_one_schema` in `python/tests/test_frames_as_files.py`.
