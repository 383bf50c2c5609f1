-- Each call with what four catalogues say of its allele.
SELECT *
FROM calls
LEFT JOIN frequencies USING (chrom, pos, ref, alt)
LEFT JOIN names USING (chrom, pos, ref, alt)
LEFT JOIN effects USING (chrom, pos, ref, alt)
LEFT JOIN clinical USING (chrom, pos, ref, alt)
