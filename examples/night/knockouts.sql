-- The samples that have two copies of an allele that stops a gene.
SELECT DISTINCT split_part(effect, '|', 2) AS gene, chrom, pos, [g.sample FOR g IN genotypes IF g.gt = '1/1' AND g.dp >= 10] AS samples
FROM variants, unnest(info.csq) AS annotations(effect)
WHERE starts_with(effect, 'stop_gained')
