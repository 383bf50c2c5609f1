# A rank with no rows made a Python shuffle round all ranks' decimals to floats

**How it showed.** In an independent review's job, 30 ids of 20 digits came back as one value.

**Cause.** An empty frame has floats for want of anything else, and Arrow widens a decimal and a float to a float without a check.

**Fix.** Ranks agree on a schema before they send. A column with no values has no say in it. Each rank converts its own rows, and raises unless every value's hash, which depends on the exact value alone, is as before. Text that would become bytes raises too.

**Test.** `decimals` in `python/tests/programs/tables.py`, and `test_a_mistake_fails_the_job_at_once`.

**Cost.** A shuffle begins with an all-reduce of the ranks' different schemas.
