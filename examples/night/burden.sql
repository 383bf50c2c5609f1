-- For each gene, how many affected and other samples carry a rare allele that may harm it.
SELECT gene,
       count(DISTINCT sample_id) FILTER (WHERE affected) AS cases,
       count(DISTINCT sample_id) FILTER (WHERE NOT affected) AS controls
FROM calls
JOIN effects USING (chrom, pos, ref, alt)
JOIN samples USING (sample_id)
LEFT JOIN frequencies USING (chrom, pos, ref, alt)
WHERE impact <> 'low' AND quality >= 30 AND coalesce(frequency, 0) < 0.001
GROUP BY gene
