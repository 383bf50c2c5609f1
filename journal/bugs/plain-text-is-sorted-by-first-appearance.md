# Plain text was sorted by first appearance

An ordered categorical that was written as plain strings was compared in the order in which its values first came in the file.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

pandas' note still said `ordered`, and we took the encoder's own dictionary page for the categories. The note now counts only in a file without an Arrow schema. That costs nothing.

Shown by `test_categories_that_were_written_as_text_are_text` in `python/tests/test_meaning_edges.py`.
