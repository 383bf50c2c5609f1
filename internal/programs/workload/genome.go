package workload

import (
	"math/bits"

	"lockstep/internal/data/columnar"
)

// The sorted workloads spread their rows over a genome of about a human's size.
const genomeBases = 3_100_000_000

// A locus is a place in the genome.
type locus struct {
	chromosome []byte
	position   int32
}

// locus returns the nth of some loci, which are distinct and in order.
func (k keyGenerator) locus(n, of int64) locus {
	each := of/int64(len(chromosomes)) + 1
	gap := max(1, genomeBases/int64(len(chromosomes))/each)
	d := randomFor(k.Seed, locusDice, n)
	return locus{chromosomes[n/each], int32(1 + n%each*gap + d.below(gap))}
}

func (l locus) appendTo(c []columnar.Column) {
	c[0].AppendBytes(l.chromosome)
	columnar.AppendValue(&c[1], l.position)
}

// site returns the first row of the run that a row of calls is in. A run is
// one variant's carriers: four on average, often one, and at most 64.
func (k keyGenerator) site(row int64) int64 {
	d := randomFor(k.Seed, blockDice, row/64)
	starts := d.next()
	starts = starts&d.next() | 1
	return row - int64(bits.LeadingZeros64(starts<<(63-row%64)))
}

// appendBases appends one base or, for one allele in sixteen, up to twelve.
func (d *rowRandom) appendBases(text []byte, first int64) []byte {
	const bases = "ACGT"
	text = append(text, bases[first%4])
	if d.below(16) == 0 {
		for range 1 + d.below(11) {
			text = append(text, bases[d.below(4)])
		}
	}
	return text
}

// appendChange appends to two columns a reference allele and the nth, from 0 to 2, of its alternatives.
func (d *rowRandom) appendChange(c []columnar.Column, nth int64, hasAlternative bool) {
	var text [16]byte
	first := d.below(4)
	c[0].AppendBytes(d.appendBases(text[:0], first))
	appendBytesIf(&c[1], d.appendBases(text[:0], first+1+nth), hasAlternative)
}

// alleleColumns begin every sorted table.
func alleleColumns(more ...columnar.Spec) *columnar.Schema {
	return columnar.Flat(append([]columnar.Spec{
		{Name: "chrom", Kind: columnar.String},
		{Name: "pos", Kind: columnar.Int, Width: 4},
		{Name: "ref", Kind: columnar.String},
		{Name: "alt", Kind: columnar.String, Nullable: true},
	}, more...)...)
}
