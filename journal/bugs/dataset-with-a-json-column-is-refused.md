# A dataset with a JSON column was refused

A pyarrow dataset whose files have a JSON column was refused, and told to rewrite them.

**Found by** an independent review of the Python client.

**Cause.** Footers were read with Arrow's extension types, and the dataset's schema without. Only UUIDs were allowed for.

**Fix.** Both extension types count as what they store.

**Test.** The last lines of `test_an_answer_has_its_types_as_the_next_calls_table`.
