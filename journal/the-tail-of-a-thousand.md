# The tail of a thousand workers

**Problem.** The scale model took 24.6 s where b816a44 took 20.9. We read the three clean runs' reports rank by rank.

- Second servers fetched the buckets of owners that were still filling: 314 to 1,860 times, with 900 calls each. Such an owner then read its build file again.
- Six ranks in ten hedged a body that only shared its link with the exchange.
- Ranks left their rows to a leftover round about 2 s after their last byte.
