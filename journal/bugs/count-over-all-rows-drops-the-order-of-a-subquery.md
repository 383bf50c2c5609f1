# A count over all rows dropped a subquery's order

`SELECT *, count(*) OVER () FROM (... ORDER BY n DESC) LIMIT 3` gave any three rows, and so did a join or an `IN (SELECT ...)` in place of the window.

**Found by** an independent review of the SQL binder.

**Cause.** The optimizer dropped a sort below any window, join or union. The binder, which was to refuse that, had its own idea of which nodes keep an order.

**Fix.** [The order of a subquery](../order-of-a-subquery.md) is carried up as keys, and the limit or the output sorts by them.

**Cost.** The sort that the query asks for, which used to be dropped.

**Test.** `TestASubquerysOrderLastsToALimitAndToTheOutput` in `test/queries`.
