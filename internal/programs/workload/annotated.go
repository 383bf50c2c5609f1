package workload

import (
	"strconv"

	"lockstep/internal/data/columnar"
)

// geneBases is the stretch of a chromosome whose variants are annotated with one gene.
const geneBases = 150_000

var (
	genotypes = words("0/1", "0/1", "0/1", "0|1", "1|0", "1/1", "1/1", "./1")
	impacts   = words("MODIFIER|", "MODIFIER|", "MODIFIER|", "LOW|", "MODERATE|", "HIGH|")
	biotypes  = words("protein_coding|", "protein_coding|", "lncRNA|", "retained_intron|", "nonsense_mediated_decay|")
	families  = words("ZNF", "SLC", "OR", "KRT", "TMEM", "CCDC", "FAM", "LINC")
)

// annotatedCalls has a row for each carrier of each variant. What describes
// the variant is the same on all of its rows, so it compresses only in order.
func (k keyGenerator) annotatedCalls() table {
	return table{"variants", k.Variants, alleleColumns(
		columnar.Spec{Name: "gene", Kind: columnar.String},
		columnar.Spec{Name: "annotation", Kind: columnar.String},
		columnar.Spec{Name: "frequency", Kind: columnar.Float, Width: 4, Nullable: true},
		columnar.Spec{Name: "sample_id", Kind: columnar.Int, Width: 8, Nullable: k.Keys == Null},
		columnar.Spec{Name: "genotype", Kind: columnar.String},
		columnar.Spec{Name: "depth", Kind: columnar.Int, Width: 4, Nullable: true},
		columnar.Spec{Name: "quality", Kind: columnar.Int, Width: 4, Nullable: true},
	), k.appendAnnotatedCall}
}

func (k keyGenerator) appendAnnotatedCall(c []columnar.Column, row int64) {
	site := k.site(row)
	at, variant := k.locus(site, k.Variants), randomFor(k.Seed, siteDice, site)
	at.appendTo(c)
	variant.appendChange(c[2:], variant.below(3), true)
	chromosome := site / (k.Variants/int64(len(chromosomes)) + 1)
	gene := randomFor(k.Seed, geneDice, chromosome<<32+int64(at.position/geneBases))
	var name [16]byte
	var text [640]byte
	symbol := strconv.AppendInt(append(name[:0], gene.pick(families)...), gene.below(3000), 10)
	c[4].AppendBytes(symbol)
	c[5].AppendBytes(appendAnnotation(text[:0], symbol, at, &gene, &variant))
	appendIf(&c[6], float32(variant.below(5000))/150_000, variant.below(4) > 0)

	call := randomFor(k.Seed, variantDice, row)
	key, known := k.variant(row, &call)
	appendIf(&c[7], key, known)
	c[8].AppendBytes(call.pick(genotypes))
	appendIf(&c[9], int32(10+call.below(25)+call.below(25)), call.below(20) > 0)
	appendIf(&c[10], int32(min(99, call.below(300))), call.below(20) > 0)
}

// appendAnnotation appends a variant's effect on each of its gene's one to
// four transcripts, about 100 bytes each, as effect predictors write them.
func appendAnnotation(text, symbol []byte, at locus, gene, variant *rowRandom) []byte {
	effect, impact, id := variant.pick(effects), variant.pick(impacts), 10_000_000+gene.below(90_000_000)
	for transcript := range 1 + gene.below(4) {
		text = append(append(append(text, effect...), impact...), symbol...)
		text = strconv.AppendInt(append(text, "|ENSG000"...), id, 10)
		text = strconv.AppendInt(append(text, "|Transcript|ENST000"...), id+transcript, 10)
		text = append(append(text, '|'), gene.pick(biotypes)...)
		text = strconv.AppendInt(append(text, "c."...), int64(at.position%geneBases)+gene.below(900), 10)
		text = append(text, "||||,"...)
	}
	return text[:len(text)-1]
}
