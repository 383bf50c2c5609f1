package join

import (
	"iter"

	"lockstep/internal/data/listing"
	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
)

// Spellings yields the encoded Args with each default named or left out, and with the tables' other names, in every combination.
func Spellings(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var a Args
		if exactjson.Unmarshal(encoded, &a) != nil {
			return // The plan will refuse them.
		}
		for t := range listing.FromSiblings([]listing.Source{{URL: a.Left, List: a.LeftList}, {URL: a.Right, List: a.RightList}}) {
			a.Left, a.LeftList, a.Right, a.RightList = t[0].URL, t[0].List, t[1].URL, t[1].List
			if !a.spellDefaults(yield) {
				return
			}
		}
	}
}

// spellDefaults returns false once yield has.
func (a Args) spellDefaults(yield func([]byte) bool) bool {
	for _, a.How = range sameAs(a.How, Inner) {
		for _, a.Plan = range sameAs(a.Plan, planner.PlanAuto) {
			for _, a.Codec = range sameAs(a.Codec, planner.CodecAuto) {
				for _, a.Compress = range sameAs(a.Compress, planner.CompressAuto) {
					if spelling, err := exactjson.Marshal(a); err == nil && !yield(spelling) {
						return false
					}
				}
			}
		}
	}
	return true
}

func sameAs[T ~string](given, byDefault T) []T {
	if given == "" || given == byDefault {
		return []T{"", byDefault}
	}
	return []T{given}
}
