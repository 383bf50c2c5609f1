-- The calls in order of position, so that a reader of one region can skip the rest.
SELECT c.*, s.cohort
FROM calls c JOIN samples s USING (sample_id)
ORDER BY chrom, pos, call_id
