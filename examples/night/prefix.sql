-- A catalogue that says 1 where the calls say chr1.
SELECT c.*, n.rsid
FROM calls c JOIN bare_names n ON c.chrom = 'chr' || n.chrom AND c.pos = n.pos AND c.ref = n.ref AND c.alt = n.alt
