# An escaped `__HIVE_DEFAULT_PARTITION__` was read as NULL, although the escape marks it as a string.

**How it showed.** An independent review had DuckDB partition by a column with both. The join gave NULL twice, and `verify` called that wrong.

**Cause.** Escapes were undone before the value was compared with the spellings of NULL. `verify` did the same with the word NULL.

**Fix.** A value keeps the path's spelling until it is put into a column. `verify` notes whether the word was bare.

**Test.** `TestAnEscapedSpellingOfNULLIsAString`.

**Cost.** None.
