# Python's deliver dropped messages whose ranks were Arrow scalars

**How it showed.** An independent review sent 400 rows to ranks that came from `pc.unique`. None arrived, and the job committed.

**Cause.** The check of a rank accepted anything with `__index__`, but returned it as it was, and the message was then looked up by `int`. A root had the same flaw.

**Fix.** The check returns the `int`. Two keys for one rank raise.

**Test.** `python/tests/programs/values.py`.

**Cost.** None.
