package workload

import (
	"math"
	"math/bits"
)

// KeyShape is a way for keys to be spread over the rows.
type KeyShape string

// The shapes. Unless one says otherwise, each sample has a key of its own, and
// nine variants in ten have the key of a sample.
const (
	Zipf    KeyShape = "zipf"    // the nth commonest key is on 1/n as many variants as the first
	Uniform KeyShape = "uniform" // all keys are equally likely
	Half    KeyShape = "half"    // one key is on half of the variants
	Right   KeyShape = "right"   // one key is on half of the samples, and on four variants
	Both    KeyShape = "both"    // one key is on few rows of each table, which pair up into half of the output
	Late    KeyShape = "late"    // the variants are sorted by key, and the last key is on a third of them
	Medium  KeyShape = "medium"  // 500 keys share half of the variants
	Strided KeyShape = "strided" // uniform, and every key is a multiple of 2^24
	Null    KeyShape = "null"    // nine variants in ten have a NULL key
)

// Shapes lists them all.
var Shapes = []KeyShape{Zipf, Uniform, Half, Right, Both, Late, Medium, Strided, Null}

// keyGenerator decides each row's key. It works with subjects: sample row i is subject
// i, and a subject beyond the last sample matches nothing.
type keyGenerator struct {
	Spec
	salt    uint64
	logSpan float64
	// Rows that are a multiple of these apart have the heavy key of Right and Both.
	variantGap, sampleGap int64
}

func newKeyGenerator(s Spec) keyGenerator {
	if s.Keys == "" {
		s.Keys = s.Workload.shapes()[0]
	}
	k := keyGenerator{Spec: s, salt: scramble(s.Seed), logSpan: math.Log(2*float64(s.Samples) + 1)}
	switch s.Keys {
	case Right:
		k.variantGap, k.sampleGap = s.Variants/4+1, 2
	case Both:
		// Variants/gap x Samples/gap = Variants.
		k.variantGap = int64(math.Sqrt(float64(s.Samples))) + 1
		k.sampleGap = k.variantGap
	}
	return k
}

func (k keyGenerator) of(subject int64) int64 {
	switch k.Keys {
	case Late:
		return subject
	case Strided:
		return subject << 24
	}
	return int64(scramble(uint64(subject) + k.salt))
}

func (k keyGenerator) sample(row int64) int64 {
	if k.sampleGap > 0 && row%k.sampleGap == 0 {
		return k.of(0)
	}
	return k.of(row)
}

// variant returns false for a NULL.
func (k keyGenerator) variant(row int64, d *rowRandom) (int64, bool) {
	switch {
	case k.Keys == Null && d.below(10) > 0:
		return 0, false
	case k.Keys == Late:
		return k.of(min(k.Samples-1, int64(1.5*float64(row)/float64(k.Variants)*float64(k.Samples)))), true
	case k.variantGap > 0 && row%k.variantGap == 0:
		return k.of(0), true
	case k.Keys == Half && d.below(2) == 0:
		return k.of(k.popular(0)), true
	case k.Keys == Medium && d.below(2) == 0:
		return k.of(k.popular(d.below(500))), true
	case k.Share > 0:
		return k.of(k.asInMainJob(row, d)), true
	case k.Samples == 0 || d.below(10) == 0:
		return k.of(k.Samples + d.below(k.Samples+1)), true
	case k.Keys == Zipf:
		return k.of(k.popular(zipfPlace(d, k.logSpan))), true
	}
	subject := d.below(k.Samples)
	if k.sampleGap > 0 && subject%k.sampleGap == 0 {
		subject++ // that row has the heavy key instead of its own
	}
	return k.of(subject), true
}

// zipfPlace inverts the density 1/x between 1/2 and the number of keys plus 1/2, whose ratio has the logarithm logSpan.
func zipfPlace(d *rowRandom, logSpan float64) int64 {
	return int64(math.Exp(d.fraction()*logSpan)/2+0.5) - 1
}

// The main job has mainSamples, and each of its workers has mainShare variants.
const mainSamples, mainShare = 900_000_000, 6_000_000

var mainLogSpan = math.Log(2*mainSamples + 1)

// asInMainJob returns a variant's subject if Share is set. It draws a key of the main job, and fits that into the small table.
func (k keyGenerator) asInMainJob(row int64, d *rowRandom) int64 {
	if d.below(10) == 0 {
		return k.Samples + d.below(mainSamples)
	}
	// A share that is n times smaller sees each key as often if n keys become one. The commonest
	// stay apart, or one would be far too hot, and they are too few to change the number of keys.
	place, apart := zipfPlace(d, mainLogSpan), 4*mainShare/k.Share
	if place > apart {
		place = apart + (place-apart)*k.Share/mainShare
	}
	// A key beyond these hardly ever comes twice in a share, so the row's number can choose it.
	if common := k.Samples / 2; place >= common {
		place = common + row%(k.Samples-common)
	}
	return k.popular(place)
}

// popular returns the subject at a place in the order of popularity, so that
// the popular ones are scattered over the samples' files.
func (k keyGenerator) popular(place int64) int64 {
	if k.Samples == 0 {
		return 0
	}
	const prime = 1<<61 - 1 // shares no factor with any row count, so no two places meet
	high, low := bits.Mul64(uint64(place)+k.salt>>8, prime)
	return int64(bits.Rem64(high, low, uint64(k.Samples)))
}

// rowRandom gives the random numbers of one row: SplitMix64.
type rowRandom uint64

// Each kind of thing has random numbers of its own, so that things with one number are unrelated.
const (
	variantDice = iota + 1
	sampleDice
	blockDice
	siteDice
	geneDice
	locusDice
	pairDice
	runDice
)

func randomFor(seed, kind uint64, number int64) rowRandom {
	return rowRandom(scramble(scramble(seed^kind<<56) + uint64(number)))
}

func (d *rowRandom) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	return scramble(uint64(*d))
}

func (d *rowRandom) below(n int64) int64 {
	high, _ := bits.Mul64(d.next(), uint64(n))
	return int64(high)
}

func (d *rowRandom) fraction() float64 { return float64(d.next()>>11) / (1 << 53) }

// scramble is one to one.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
