# One word switches the shuffle's check off

One value that is no number to Arrow, such as `''`, switches off a shuffle's check for keys that round alike, so DuckDB's join can lack rows.

**Found by** an independent test of the fixes, with `'0x10'` and `'7_000.4'`, which DuckDB casts, and with `''`, whose row the query left out. `08eb69c1` has no such check.

**Cause.** [The check](shuffle-separates-keys-that-round-alike.md) takes a key with one failed cast, on any rank, for words that no engine would join with numbers.

**Fix.** Blanks, and the spellings that DuckDB casts and Arrow does not, no longer count as words.

**Cost.** Up to three more passes over a text key that begins with numbers. Codes with a blank among them are now [refused like those without](shuffle-by-a-key-that-was-cast-is-refused.md).

**Second fix.** A real word still switched the check off, though a query may filter it out before its join. Words are now passed over. Diagnosis codes with `'V70.0'` among them, which are never joined with numbers, can say so with [`group=`](../keys-that-round-alike.md).

**Test.** `test_keys_that_round_alike_beside_a_blank_an_odd_spelling_or_a_word_are_refused`.
