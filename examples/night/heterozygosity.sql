-- For each sample, its heterozygous calls for each homozygous one. An outlier suggests contamination.
SELECT g.sample, count_if(g.gt = '0/1') / count_if(g.gt = '1/1') AS ratio, avg(g.dp) AS depth
FROM variants, unnest(genotypes) AS g
WHERE len(alt) = 1 AND g.gq >= 20
GROUP BY ALL
