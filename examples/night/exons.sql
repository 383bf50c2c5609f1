-- Each call with the exons that it lies in. No bins are needed.
SELECT c.*, e.gene, e.exon_id
FROM calls c JOIN exons e ON c.chrom = e.chrom AND c.pos BETWEEN e.start AND e.stop
