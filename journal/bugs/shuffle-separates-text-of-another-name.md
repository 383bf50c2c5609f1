# A shuffle separated text from a key of another name

`'7.4'` against 7, or a time in text against a date, lacked matches in DuckDB unless both keys had one name.

**Found by** a review of the stated limits. A test demanded the missing rows.

**Cause.** [Text was compared only by name](../keys-that-round-alike.md), so that a program could shuffle by a word and then by a count.

**Fix.** If most of a chunk's text spells numbers, dates or times, it is also compared with the key in the same position. As before, that holds only once DuckDB is loaded, and `group=` is the way on.

Our first patterns knew only a time of day and a missing zone. An independent test added named zones, offsets that a cast drops, and digits beyond a unit.

**What is left.** Numbers that are a minority among words, under another name. To count those would fail every program that counts words and has loaded DuckDB.

**Cost.** Two patterns on 100 values of each chunk. A program that shuffles by version numbers in text, and then by a count, now needs a group.

**Test.** `test_text_that_spells_values_is_compared_with_a_key_of_another_name`.

**Still open,** and expected to fail: `test_a_few_numbers_among_words_meet_a_key_of_another_name`.

**A second test of the fix** found seven spellings of times that DuckDB casts and a shuffle does not parse, such as two spaces before the time. The check listed what a cast changes. It now passes only the shuffle's own spellings, and takes any other text that looks like a time to be changed.

**Why the rest has no fix.** Take a program that shuffles words, `'7.4'` among them, and then integers, 7 among them. It may count words and then counts, which is exact, or join the two with `try_cast`. The shuffles get the same calls and the same values, so no check of theirs can fail one and pass the other.
Nor can a placement serve both. `'7.4'` must lie with 7 and with the double 7.4, so all numbers that round to one integer would share a rank, and a shuffle by a score from 0 to 1 would use two.
Among words, DuckDB's own cast fails unless the query has filtered them out. So such a join has a cast or a filter that its author wrote, and that belongs before the shuffle.
