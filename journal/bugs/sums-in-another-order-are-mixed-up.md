# Equal collectives in another order are mixed up

If ranks make two collectives of the same kind, root and op in different orders, their values are mixed and the job succeeds, which cannot be told from a right program.

**Found by** an independent review of users' programs, in Go and in Python. Rank 0 summed its rows and then its bytes, and the others the reverse.

**Why no fix is possible in general.** This program is wrong:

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
case, which has four lines, and would fail a right loop in which each rank in turn takes such a branch.

**The likely form is caught in Python.** Few write such branches. They write `for gene, n in counts.items(): totals[gene] = r.all_reduce(n, "sum")`, where each rank's `Counter` has the order of its own rows.
What is done with the result is in the source, which every worker has. So a call finds itself there, sends a hash of the loop's key with its value, and the job fails if two ranks have used the same keys in different orders.
A key counts if the result is stored under it. Text also counts if it picks the value and is used beside the call, [other than for its arguments or a message](right-loops-fail-the-check-of-keys.md). The calls of a function that returns the result count as its caller's.

| Tried on paper | The right program that it would fail |
|---|---|
| Any difference of keys | `for path in own_files: sizes[path] = ...` |
| Every variable of the loop | `[n / r.all_reduce(n, "sum") for n in row]`, with the rows 1, 2 and 2, 1 |
| The key of every `.items()` | A ring that goes through its outbox by rank, and agrees on a size in each turn |
| `all_to_all` and `deliver` too | The same ring, with `got[peer] = ...` |
| The name that the result is given, as in the branches above | `if r.rank == turn: mine = ... else: theirs = ...` |

Before Python 3.13, reading a frame's variables leaves a copy in the frame, which would keep a deleted table alive. So it is emptied, and a function that names `locals`, `vars` or `exec` is not looked at, since it may hold that copy.

**Go has no such fix.** A running program has neither its source nor its caller's variables, and a range over a map makes the calls of a right loop over sorted keys. Its order is drawn anew in each run, so a first test on two ranks is likely to show the mistake.

**Cost.** 2 to 5 µs and about 50 bytes for each call, and 6 to 13 ms in each step to parse a calling function of 300 lines, on Python 3.11, 3.12 and 3.14.

**Tests.** `test_a_loop_over_keys_in_different_orders_fails_the_job`, and `test_a_loop_may_go_in_a_rank_s_own_order_if_no_key_names_its_result` for what must still run.

**Still open,** and expected to fail: `test_equal_collectives_in_different_orders_are_not_mixed`, which shows [the limit](../../docs/programs.md#what-a-program-must-see-to-itself). MPICH 5.0.3 gives the same 1,001 for both sums, with status 0.
