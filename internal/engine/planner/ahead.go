package planner

import (
	"cmp"
	"slices"
	"strings"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// Ahead is a lockstep.Program.Ahead for a join that reads all of both tables. By the sizes of files alone, it guesses the first that each rank will fetch whole.
// A second would take the store's reads from the footers, and so delay the plan. See journal/downloads-before-the-plan.md.
func Ahead(s *lockstep.Saved) (objects []store.Object) {
	// A smaller file comes soon enough after the plan.
	const leastFile = 16 * plan.MiB
	tables, _ := s.Listing.([]*listing.Listing)
	var share int64
	// All wait for a rank's part of a shared build file, so its link must be free for that.
	anyShared := false
	for i, t := range slices.SortedStableFunc(slices.Values(tables), func(a, b *listing.Listing) int { return cmp.Compare(listedBytes(a), listedBytes(b)) }) {
		if share += listedBytes(t) / int64(s.Ranks); share > wholeInput || anyShared {
			break
		}
		for n, rank := range likelyReaders(t, s.Ranks, i == 0) {
			switch f := t.Files[n]; {
			case f.Size < leastFile || !strings.HasPrefix(f.URL, "s3://"):
			case rank == shared:
				anyShared = true
			default:
				objects = append(objects, make([]store.Object, s.Ranks-len(objects))...)
				objects[rank] = cmp.Or(objects[rank], store.Object{Key: f.URL, Size: f.Size, Version: f.Version})
			}
		}
	}
	return objects
}

func listedBytes(t *listing.Listing) (bytes int64) {
	for _, f := range t.Files {
		bytes += f.Size
	}
	return bytes
}

// shared is in likelyReaders for a file that several ranks will read.
const shared = -1

// likelyReaders returns the rank that Splits is likely to give each file to.
func likelyReaders(t *listing.Listing, ranks int, builds bool) (readers []int) {
	share := float64(listedBytes(t)+1) / float64(ranks)
	oneEach := builds && len(t.Files) <= ranks && !slices.ContainsFunc(t.Files, func(f listing.File) bool { return float64(f.Size) > mostLarger*share })
	var from float64 // in shares
	for i, f := range t.Files {
		to := from + float64(f.Size)/share
		rank := int((from + to) / 2)
		if oneEach {
			rank = i
		} else if from < float64(rank)-split.Slack || to > float64(rank+1)+split.Slack {
			rank = shared
		}
		readers, from = append(readers, rank), to
	}
	return readers
}
