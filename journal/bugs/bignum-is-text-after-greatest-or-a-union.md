# A BIGNUM became text beside an integer

The `max` of 9, 10 and 100 was 9 once a `BIGNUM` had met an integer or a constant.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** It is stored as text with a note, and uniting it with anything else dropped the note.

**Fix.** It keeps the note unless it meets a column of text.

**Cost.** Ordering it after it has met a value that is no whole number fails the job.

**Test.** `test_a_bignum_stays_one_beside_integers` in `python/tests/test_meaning_edges.py`.
