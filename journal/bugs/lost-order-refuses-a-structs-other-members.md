# A lost order refused a struct's other members

`WHERE s.n > 5` was refused for a plain integer, because another member of the struct had categories whose order no file can keep.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. It was never released.

[The note of a lost order](some-ordered-categories-still-compare-as-stored.md) named only the column, so all of its leaves were marked. It now has an entry for each leaf, at no cost.

Shown by `test_a_lost_order_leaves_a_structs_other_members_alone` in `python/tests/test_meaning_edges.py`.
