-- How often each allele was called in each cohort.
SELECT cohort, chrom, pos, ref, alt, sum(copies) AS copies, count(*) FILTER (WHERE copies = 2) AS homozygous
FROM calls JOIN samples USING (sample_id)
WHERE quality >= 30
GROUP BY ALL
