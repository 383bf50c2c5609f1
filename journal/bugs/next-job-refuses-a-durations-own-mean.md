# The next job refuses a duration's own mean

The next job refuses a duration's own mean.

**Found by** an independent review of queries.

**How it shows.** Job 1 writes `avg(wait) AS mean` (or `max(wait) * 2`). Job 2's `WHERE wait > mean` is refused: "a duration in us on the left and mean is plain on the right".

**Control.** The same as one query, with WITH.

**Cause.** A footer cannot say that a DOUBLE counts a duration's units (table/arrow.go `arrowField`; meaning/output.go makes scaled ones plain), so `table.Alike` refuses it in `meaning.Aligned`.

**Open.** There was no time to try this fix: Note the unit under a key of Lockstep's own in the footer, as for partition enums.

**Also refused now, and exact before** (seen by hand): `(s // 60) || ':' || (s % 60)`, `s * s`, `avg(w)::VARCHAR`, and a report such as `SELECT 'rows', count(*) ... UNION ALL SELECT 'mean', avg(w) ...`.

**Test.** `test/known/testdata/slow/next-job-refuses-a-durations-own-mean.py` is expected to fail.
