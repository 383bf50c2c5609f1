package duck

import "fmt"

// CompareAlleles checks the output of examples/alleles on the tables of `lockstep gen` in a directory.
func CompareAlleles(data, out string) error {
	return Compare(fmt.Sprintf(`SELECT cohort AS population, chromosome, change AS allele, count(*) AS count
		FROM %s JOIN %s USING (sample_id) WHERE quality >= 30 GROUP BY ALL`, Table(data+"/variants"), Table(data+"/samples")), "FROM "+Table(out))
}
