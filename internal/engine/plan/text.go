package plan

import (
	"sort"

	"lockstep/internal/engine/split"
)

// Sampled returns what a coordinator's sample reads of some pieces. Of text that is only the first rows of each, and none that take long to reach.
func Sampled(pieces []Piece) (sampled []Piece) {
	for _, p := range pieces {
		if p.Text != nil {
			p.To = p.Base + p.Text.SampleEnd(p.From-p.Base, p.To-p.Base)
		}
		if p.Rows() > 0 {
			sampled = append(sampled, p)
		}
	}
	return sampled
}

// KeepSequential moves each cut between some neighbouring spans of a table to an edge of its file or of them all, if that can only be read from its start.
func KeepSequential(files []Piece, spans []split.Span) []split.Span {
	for i := range len(spans) - 1 {
		cut := max(spans[i].To, spans[i].From)
		if at := sort.Search(len(files), func(at int) bool { return files[at].To > cut }); at < len(files) && files[at].Text.Sequential() {
			if from, to := max(files[at].From, spans[0].From), min(files[at].To, spans[len(spans)-1].To); cut-from <= to-cut {
				cut = from
			} else {
				cut = to
			}
		}
		spans[i].To, spans[i+1].From = cut, cut
	}
	return spans
}
