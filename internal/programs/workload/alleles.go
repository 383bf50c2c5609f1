package workload

import (
	"math/bits"
	"strconv"

	"lockstep/internal/data/columnar"
)

var (
	filters       = words("PASS", "PASS", "PASS", "PASS", "PASS", "PASS", "LowQual", "ExcessHet")
	significances = words("benign", "likely_benign", "uncertain", "likely_pathogenic", "pathogenic")
)

// alleleCalls has calls of the catalogue's alleles, in its order. One variant
// in ten is not in the catalogue, and one call in twenty has a NULL in its key.
func (k keyGenerator) alleleCalls() table {
	return table{"variants", k.Variants, alleleColumns(
		columnar.Spec{Name: "sample", Kind: columnar.String},
		columnar.Spec{Name: "genotype", Kind: columnar.String, Nullable: true},
		columnar.Spec{Name: "filter", Kind: columnar.String, Nullable: true},
		columnar.Spec{Name: "depth", Kind: columnar.Int, Width: 4, Nullable: true},
		columnar.Spec{Name: "phase_set", Kind: columnar.Int, Width: 4, Nullable: true},
	), k.appendAlleleCall}
}

// catalogue has each known allele once, and mostly NULLs about it.
func (k keyGenerator) catalogue() table {
	return table{"samples", k.Samples, alleleColumns(
		columnar.Spec{Name: "rsid", Kind: columnar.String, Nullable: true},
		columnar.Spec{Name: "frequency", Kind: columnar.Float, Width: 4, Nullable: true},
		columnar.Spec{Name: "effect", Kind: columnar.String, Nullable: true},
		columnar.Spec{Name: "significance", Kind: columnar.String, Nullable: true},
	), k.appendCatalogued}
}

// appendAllele appends the key of a row of the catalogue or, if novel, of an
// allele at the same locus that the catalogue lacks.
func (k keyGenerator) appendAllele(c []columnar.Column, allele int64, novel, hasAlternative bool) {
	// One pair of rows in eight is two alternatives at one locus.
	pair, nth := randomFor(k.Seed, pairDice, allele/2), int64(0)
	if pair.below(8) == 0 {
		allele, nth = allele&^1, allele&1
	}
	if novel {
		nth = 2
	}
	k.locus(allele, k.Samples).appendTo(c)
	d := randomFor(k.Seed, siteDice, allele)
	d.appendChange(c[2:], nth, hasAlternative)
}

// called returns the row of the catalogue that a site's calls are at, and whether that is the hot one.
func (k keyGenerator) called(site int64) (allele int64, hot bool) {
	sites := k.Variants
	if k.Keys == Half {
		// The middle half of the rows stand still.
		from, length := k.Variants/4, k.Variants/2
		hot = site >= from && site < from+length
		site, sites = site-min(max(site-from, 0), length), sites-length
	}
	high, low := bits.Mul64(uint64(site), uint64(k.Samples))
	quotient, _ := bits.Div64(high, low, uint64(sites))
	return int64(quotient), hot
}

func (k keyGenerator) appendAlleleCall(c []columnar.Column, row int64) {
	const samples = 2500
	site := k.site(row)
	allele, hot := k.called(site)
	variant, call := randomFor(k.Seed, runDice, site), randomFor(k.Seed, variantDice, row)
	k.appendAllele(c, allele, !hot && variant.below(10) == 0, hot || call.below(20) > 0)
	var text [16]byte
	c[4].AppendBytes(strconv.AppendInt(append(text[:0], "HG"...), 10_000+call.below(samples), 10))
	appendBytesIf(&c[5], call.pick(genotypes), call.below(10) > 0)
	appendBytesIf(&c[6], variant.pick(filters), variant.below(2) > 0)
	appendIf(&c[7], int32(10+call.below(25)+call.below(25)), call.below(3) > 0)
	appendIf(&c[8], int32(site/1000), call.below(5) == 0)
}

func (k keyGenerator) appendCatalogued(c []columnar.Column, row int64) {
	k.appendAllele(c, row, false, true)
	d := randomFor(k.Seed, sampleDice, row)
	var text [16]byte
	appendBytesIf(&c[4], strconv.AppendInt(append(text[:0], "rs"...), d.below(2_000_000_000), 10), d.below(5) < 2)
	appendIf(&c[5], float32(1+d.below(1+d.below(5000)))/150_000, d.below(5) > 0)
	appendBytesIf(&c[6], d.pick(effects), d.below(2) == 0)
	appendBytesIf(&c[7], d.pick(significances), d.below(20) == 0)
}
