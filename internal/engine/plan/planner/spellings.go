package planner

import (
	"iter"

	"lockstep/internal/exactjson"
)

// Spellings yields the encoded Args with each default named or left out, in every combination.
func Spellings(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var a Args
		if exactjson.Unmarshal(encoded, &a) != nil {
			return // The plan will refuse them.
		}
		for _, a.How = range sameAs(a.How, Inner) {
			for _, a.Plan = range sameAs(a.Plan, PlanAuto) {
				for _, a.Codec = range sameAs(a.Codec, CodecAuto) {
					for _, a.Compress = range sameAs(a.Compress, CompressAuto) {
						if spelling, err := exactjson.Marshal(a); err == nil && !yield(spelling) {
							return
						}
					}
				}
			}
		}
	}
}

func sameAs[T ~string](given, byDefault T) []T {
	if given == "" || given == byDefault {
		return []T{"", byDefault}
	}
	return []T{given}
}
