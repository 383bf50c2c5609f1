-- The best call at each site, and how far that is from the site before it.
WITH best AS (
    SELECT chrom, pos, sample_id, quality FROM calls
    QUALIFY row_number() OVER (PARTITION BY chrom, pos ORDER BY quality DESC, call_id) = 1
)
SELECT *, pos - lag(pos) OVER (PARTITION BY chrom ORDER BY pos) AS distance FROM best
