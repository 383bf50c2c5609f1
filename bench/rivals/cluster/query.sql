-- For each gene and cohort, the good calls at rare sites, and how often a reference panel has those sites.
SELECT c.gene, s.cohort, count(*) AS calls, sum(c.depth) AS depth, count(p.carriers) AS in_panel, max(p.carriers) AS most_carriers
FROM calls c
JOIN sites k ON c.chrom = k.chrom AND c.pos = k.pos
LEFT JOIN (SELECT chrom, pos, count(*) AS carriers FROM panel GROUP BY chrom, pos) p ON c.chrom = p.chrom AND c.pos = p.pos
JOIN samples s ON c.sample_id = s.sample_id
WHERE c.quality >= 30 AND k.frequency <= 0.01
GROUP BY c.gene, s.cohort
