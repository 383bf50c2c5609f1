# DISTINCT over a row's own list lost its order

`(SELECT string_agg(DISTINCT x) FROM unnest(alleles) u(x))` was ascending, where the manual promises the list's order.

**Found by** an independent review of the SQL binder.

**Cause.** Repeats were removed by `list_distinct`, which sorts.

**Fix.** An operation of its own keeps the first of each. DuckDB gives that order with one thread. With three it gave three other orders in 20 runs, so the test has its answers written out.

**Cost.** A second sort of each list's positions.

**Test.** `TestTheElementsOfOneListKeepTheirOrder` in `test/queries`.
