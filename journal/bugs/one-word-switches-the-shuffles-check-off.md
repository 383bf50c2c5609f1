# One word switches the shuffle's check off

One value that is no number to Arrow, such as `''`, switches off a shuffle's check for keys that round alike, so DuckDB's join can lack rows.

**Found by** an independent test of the fixes, with `'0x10'` and `'7_000.4'`, which DuckDB casts, and with `''`, whose row the query left out. `08eb69c1` has no such check.

**Cause.** [The check](shuffle-separates-keys-that-round-alike.md) takes a key with one failed cast, on any rank, for words that no engine would join with numbers.

**Still open.** Judging a key by only those values that are numbers would catch all three. We weighed that and did not build it: a shuffle cannot know what is joined, so it would [refuse more right programs](shuffle-by-a-key-that-was-cast-is-refused.md), such as one that groups codes with a blank among them, and then their whole parts. Cast both keys to one type before the shuffles.

**Test.** `test_gap_keys_that_round_alike_beside_one_word_are_joined_or_refused`.
