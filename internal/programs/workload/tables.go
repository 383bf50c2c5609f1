package workload

import (
	"slices"

	"lockstep/internal/data/columnar"
)

// A table is a directory's name, a schema, and a way to make any one row.
type table struct {
	name   string
	rows   int64
	schema *columnar.Schema
	append func(columns []columnar.Column, row int64)
}

func (s Spec) tables() []table {
	k := newKeyGenerator(s)
	switch s.Workload {
	case Annotated:
		return []table{k.annotatedCalls(), k.samples()}
	case Alleles:
		return []table{k.alleleCalls(), k.catalogue()}
	}
	return []table{k.variants(), k.samples()}
}

func (k keyGenerator) variants() table {
	return table{"variants", k.Variants, columnar.Flat(
		columnar.Spec{Name: "variant_id", Kind: columnar.Int, Width: 8},
		columnar.Spec{Name: "sample_id", Kind: columnar.Int, Width: 8, Nullable: k.Keys == Null},
		columnar.Spec{Name: "chromosome", Kind: columnar.String},
		columnar.Spec{Name: "position", Kind: columnar.Int, Width: 4},
		columnar.Spec{Name: "change", Kind: columnar.String},
		columnar.Spec{Name: "quality", Kind: columnar.Float, Width: 4, Nullable: true},
		columnar.Spec{Name: "depth", Kind: columnar.Int, Width: 4, Nullable: true},
		columnar.Spec{Name: "annotation", Kind: columnar.String, Nullable: true},
	), k.appendVariant}
}

func (k keyGenerator) samples() table {
	return table{"samples", k.Samples, columnar.Flat(
		columnar.Spec{Name: "sample_id", Kind: columnar.Int, Width: 8},
		columnar.Spec{Name: "cohort", Kind: columnar.String},
		columnar.Spec{Name: "age", Kind: columnar.Int, Width: 4, Nullable: true},
		columnar.Spec{Name: "coverage", Kind: columnar.Float, Width: 8},
		columnar.Spec{Name: "purity", Kind: columnar.Float, Width: 4, Nullable: true},
		columnar.Spec{Name: "collected", Kind: columnar.Timestamp},
		columnar.Spec{Name: "provenance", Kind: columnar.String},
	), k.appendSample}
}

var (
	chromosomes = words("chr1", "chr2", "chr3", "chr4", "chr5", "chr6", "chr7", "chr8", "chr9", "chr10", "chr11", "chr12",
		"chr13", "chr14", "chr15", "chr16", "chr17", "chr18", "chr19", "chr20", "chr21", "chr22", "chrX", "chrY")
	changes = words("A>C", "A>G", "A>T", "C>A", "C>G", "C>T", "G>A", "G>C", "G>T", "T>A", "T>C", "T>G", "del", "ins", "dup", "inv")
	effects = words("missense_variant|", "synonymous_variant|", "intron_variant|", "stop_gained|",
		"splice_region_variant|", "upstream_gene_variant|", "frameshift_variant|", "intergenic_region|")
	cohorts = words("control", "cardio", "onco", "neuro", "rare", "immune", "renal", "twin", "infant", "elder", "trio", "pilot")
	sources = words("blood/north-lab/", "blood/south-lab/", "saliva/by-post/", "tissue/biobank/", "buccal/clinic/", "plasma/field-kit/")
)

func words(list ...string) (all [][]byte) {
	for _, word := range list {
		all = append(all, []byte(word))
	}
	return slices.Clip(all)
}

func (k keyGenerator) appendVariant(c []columnar.Column, row int64) {
	d := randomFor(k.Seed, variantDice, row)
	columnar.AppendValue(&c[0], int64(scramble(uint64(row)^k.salt)))
	key, known := k.variant(row, &d)
	appendIf(&c[1], key, known)
	c[2].AppendBytes(d.pick(chromosomes))
	columnar.AppendValue(&c[3], int32(d.below(248_000_000)))
	c[4].AppendBytes(d.pick(changes))
	appendIf(&c[5], float32(100*d.fraction()), d.below(20) > 0)
	appendIf(&c[6], int32(d.below(200)), d.below(10) > 0)
	if d.below(10) > 0 {
		var text [64]byte
		c[7].AppendBytes(d.appendLabel(text[:0], effects, 10+d.below(17)))
	} else {
		c[7].AppendNull()
	}
}

func (k keyGenerator) appendSample(c []columnar.Column, row int64) {
	const year2020, fiveYears = 1_577_836_800e6, 5 * 365 * 86400e6
	d := randomFor(k.Seed, sampleDice, row)
	columnar.AppendValue(&c[0], k.sample(row))
	c[1].AppendBytes(d.pick(cohorts))
	appendIf(&c[2], int32(d.below(100)), d.below(20) > 0)
	columnar.AppendValue(&c[3], 10+50*d.fraction())
	appendIf(&c[4], float32(d.fraction()), d.below(5) > 0)
	columnar.AppendValue(&c[5], year2020+d.below(fiveYears))
	var text [64]byte
	c[6].AppendBytes(d.appendLabel(text[:0], sources, 6+d.below(13)))
}

func appendIf[T columnar.Number](c *columnar.Column, v T, known bool) {
	if known {
		columnar.AppendValue(c, v)
	} else {
		c.AppendNull()
	}
}

func appendBytesIf(c *columnar.Column, v []byte, known bool) {
	if known {
		c.AppendBytes(v)
	} else {
		c.AppendNull()
	}
}

func (d *rowRandom) pick(list [][]byte) []byte { return list[d.below(int64(len(list)))] }

// appendLabel appends a common prefix, which compresses, and random letters, which do not.
func (d *rowRandom) appendLabel(text []byte, prefixes [][]byte, letters int64) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	text = append(text, d.pick(prefixes)...)
	var random uint64
	for i := range letters {
		if i%10 == 0 {
			random = d.next()
		}
		text = append(text, alphabet[random%64])
		random /= 64
	}
	return text
}
