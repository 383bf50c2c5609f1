# Right loops failed the check of their keys

`for base, n in r.all_reduce(counts, "sum").items()`, the very form that the message advises, could fail its job for "the same values of `base` in different orders". No release had this.

**Found by** an independent test of [that check](sums-in-another-order-are-mixed-up.md), which ran the same programs with 0.2.0.

| What failed | Cause | Fix |
|---|---|---|
| A loop or a comprehension over a collective's result | The call counted as inside the loop, so the key was whatever an earlier loop had left in that variable | Only a loop that repeats the call counts |
| Shuffling one's own chromosomes one by one, or logging their names | Any use of the key beside the call was taken to name the result | Uses that make the call's arguments, and messages, name none |
| `got[peer] = r.all_gather(v)[peer]` in a ring | The result seemed stored under the key | A key that picks from the result does not count |
| `exec("y = 2")`, a collective in a loop, then `eval("y")` | Before Python 3.13, `y` lives in the copy of the variables that the check empties | Such a function is not looked at |
| A key whose hash raises anything but `TypeError` | Only that was caught | All are |

**It was also slow.** Every step is a new process, and parsed the whole file at its first collective. Sixty rounds of a program of 3,000 lines took 21.4 s, and 7.9 s with 0.2.0.
Now a step parses only the function or class around the call, and they take 7.3 s.

**Rejected.** Counting a key only where it meets the result in one statement would miss `names.append(k)` beside `sums.append(r.all_reduce(n, "sum"))`.

**The price.** A wrong loop is no longer caught if its key only reaches a message, or is kept only within the call's argument.

**Tests.** `test_keys_in_different_orders_fail_no_job_whose_results_they_do_not_name`, `test_a_collective_parses_no_more_of_its_program_than_the_function_that_calls_it`.

**Still open,** and expected to fail: `test_a_right_loop_may_keep_its_keys_in_a_rank_s_own_order`. A right loop fails if its ranks have the same text keys in different orders and keep them for another purpose, as in `done.append(chrom)`.
That looks just like the wrong loop with two lists. The message says to sort the keys.
