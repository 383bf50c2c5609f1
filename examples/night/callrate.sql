-- For each site that passed its filters, the share of samples with a good genotype, and the frequency of the other allele among those.
SELECT chrom, pos, ref, alt, good / len(genotypes) AS call_rate, copies / (2 * good) AS frequency
FROM variants, (
    SELECT count(*) AS good, sum(CASE g.gt WHEN '1/1' THEN 2 WHEN '0/1' THEN 1 ELSE 0 END) AS copies
    FROM unnest(genotypes) AS g
    WHERE g.dp >= 10 AND g.gq >= 20
)
WHERE 'PASS' IN filter
