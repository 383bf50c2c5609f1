-- Tables as Hail exports them: the locus is a struct, and the alleles are a list.
SELECT * FROM hail_calls JOIN hail_sites USING (locus, alleles)
