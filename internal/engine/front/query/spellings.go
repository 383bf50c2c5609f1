package query

import (
	"iter"
	"maps"
	"slices"

	"lockstep/internal/data/listing"
	"lockstep/internal/exactjson"
)

// Spellings yields the encoded Args with the other names of their tables.
func Spellings(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var a Args
		if exactjson.Unmarshal(encoded, &a) != nil {
			return // The plan will refuse them.
		}
		names := slices.Sorted(maps.Keys(a.Tables))
		var sources []listing.Source
		for _, name := range names {
			sources = append(sources, listing.Source{URL: a.Tables[name].URL, List: a.Tables[name].List})
		}
		for spelt := range listing.FromSiblings(sources) {
			for i, name := range names {
				a.Tables[name] = Table{spelt[i].URL, spelt[i].List}
			}
			if !yield(a.Encode()) {
				return
			}
		}
	}
}
