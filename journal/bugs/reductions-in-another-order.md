# Python ranks that gave a reduction different ops got neither's result

**How it showed.** In an independent review's job, rank 0 took a maximum and then a sum, and the others the reverse. It committed.

**Cause.** The workers compare collectives, and the op is known only to Python.

**Fix.** Each value of a reduction carries its rank and its op, and whoever combines or receives it compares that with its own. A function is known by its bytecode and the constants and names that it uses, so one that is written in two branches is the same. A shuffle's keys are compared in the same way, and so is `reduce_scatter` with `all_to_all`.

**Test.** `test_a_mistake_fails_the_job_at_once`. `python/tests/programs/values.py` has a function that is written twice.

**Cost.** A few dozen bytes with each value. Ranks that compute the same with different code now fail the job. So do ranks whose op is bound to different functions, even if those only log. Functions that differ only in other values that they are bound to are taken for the same, since such a value may rightly be a rank's own.

**Review.** Two ops that differed only inside a comprehension, or in the function that they closed over, were taken for the same. Both are compared now, and the same test has them.
