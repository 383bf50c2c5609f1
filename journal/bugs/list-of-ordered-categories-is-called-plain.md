# A list of ordered categories was called plain

`list(impact)` was refused with "impact is plain, which a list would lose".

**Found by** an independent review of the SQL binder.

**Cause.** One message served three checks, and was true of only the first.

**Fix.** Each check has its own.

**Cost.** None.

**Test.** `test_a_list_of_ordered_categories_is_refused_for_their_order` in `python/tests/test_meaning.py`.
