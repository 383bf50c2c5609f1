# Equal collectives in another order are mixed up

If ranks make two collectives of the same kind, root and op in different orders, their values are mixed and the job succeeds, which cannot be told from a right program.

**Found by** an independent review of users' programs, in Go and in Python. Rank 0 summed its rows and then its bytes, and the others the reverse.

**Why no fix is possible.** This program is wrong:

```python
if r.rank == 0:
    rows = r.all_reduce(1, "sum")
    size = r.all_reduce(1000, "sum")
else:
    size = r.all_reduce(1000, "sum")
    rows = r.all_reduce(1, "sum")
```

Swap the two names in the second branch, and it is right: those ranks have 1000 of the one and 1 of the other. Both programs make the same calls with the same values, from the same lines and stacks.
They differ only in what they do with the results afterwards.

To compare the lines would fail the right one too, and any program in which one rank makes a collective in a branch of its own. To fail only ranks that pass the same lines in different orders would miss this
case, which has four lines, and would fail a right loop in which each rank in turn takes such a branch. So nothing was built.

**Test.** `test_equal_collectives_in_different_orders_are_not_mixed` shows [the limit](../../docs/programs.md#what-a-program-must-see-to-itself). MPICH 5.0.3 gives the same 1,001 for both sums, with status 0.
