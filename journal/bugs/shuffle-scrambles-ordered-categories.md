# A Python shuffle put ordered categories in the order of the ranks

**How it showed.** An independent review shuffled the ordered stages 1, 4 and 2, 3. The highest was then 3.

**Cause.** Arrow merges dictionaries in the order of arrival, and leaves them marked as ordered.

**Fix.** The ranks' orders go with their schemas. All take the one order that agrees with them. If they leave it open, numbers and times that are sorted on each rank stay sorted. Otherwise the call raises: `low, mid` and `high` are each sorted too, but not together.

**Test.** `ordered_categories` in `python/tests/programs/tables.py`, and `test_a_mistake_fails_the_job_at_once`.

**Cost.** Ordered dictionaries travel once more, in the all-reduce before a shuffle.
