# The next job refuses a duration's own mean

The next job refuses a duration's own mean.

**Found by** an independent review of queries.

**How it shows.** Job 1 writes `avg(wait) AS mean` (or `max(wait) * 2`). Job 2's `WHERE wait > mean` is refused: "a duration in us on the left and mean is plain on the right".

**Control.** The same as one query, with WITH.

**Cause.** A footer cannot say that a DOUBLE counts a duration's units (table/arrow.go `arrowField`; meaning/output.go makes scaled ones plain), so `table.Alike` refuses it in `meaning.Aligned`.

**Fix.** The output notes the unit under `lockstep.units` (annotation/counted.go). Such a column is a plain number in every way, but that it may meet a duration of just that unit.
Reading it back as a duration was rejected: `mean * mean` and `mean::VARCHAR` would then be refused in a later job, where they have always worked, and files with and without the note would be no table.
It is never converted, since a factor such as `/ 1000` may have changed its unit. So a note that another tool carries along by mistake changes no value: the stored numbers are compared, as in DuckDB.

**Also refused now, and exact before** (seen by hand): `(s // 60) || ':' || (s % 60)`, `s * s`, `avg(w)::VARCHAR`, and a report such as `SELECT 'rows', count(*) ... UNION ALL SELECT 'mean', avg(w) ...`.

**Test.** `test_a_later_job_compares_a_duration_with_what_an_earlier_one_made_of_it`, in python/tests/test_meaning.py.
