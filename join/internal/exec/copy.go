package exec

import (
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// scanOptions returns how the wave is read for its output, which may copy the chunks of row groups that pass through whole.
func (w *wave) scanOptions(out *output) scan.Options {
	// A row group is held, then copied, and the encoded columns may take twice as much. A larger one than we
	// would write costs fresh memory, even if none of its chunks turns out to suit.
	const held, most = 4, 16 * spec.MiB
	o := w.rowOptions(w.Sizes.MatchRows, w.Sizes.MatchBytes, w.matchers(), false)
	if w.Job.KeepsOrder(w.Plan) && len(w.Job.PartitionBy) == 0 {
		o.Copying = scan.Copying{Passes: w.passes, Codec: out.files.Codec(), Least: o.SegmentBytes / 2, Most: min(w.pageBytes(w.matchers()+o.Ahead)/held, most)}
		if spec.IsSlowLink(w.round.LinkRate()) { // In smaller row groups the partners take more bytes.
			o.Copying.Least = o.SegmentBytes
		}
	}
	// No row group spans segments. One holds several times its input, with the partners and its dictionaries.
	o.SegmentBytes = max(o.SegmentBytes, w.Sizes.GroupBytes/4)
	return o
}

// passes reports whether each of some rows is written exactly once.
func (w *wave) passes(offset, rows int64) bool {
	pairs, unpaired := w.Job.How.Pairs(), w.Job.Unpaired(skew.Probe)
	for _, number := range w.keyOf[offset:][:rows] {
		if number == rejected {
			return false
		}
		hasPartner := w.answered.Has(number)
		once := unpaired.Include(hasPartner)
		if hasPartner && pairs {
			once = w.answers.groups.AreSingle() || len(w.answers.groups.Rows(number)) == 1
		}
		if !once {
			return false
		}
	}
	return true
}

// copyChunks offers a segment's chunks to the output, if it passes through whole.
func (w *wave) copyChunks(m *matcher, stored *parquet.Stored) error {
	if stored == nil {
		return nil
	}
	// A copied chunk may be larger than our own by this part: next to nothing where the upload takes longest.
	slack := 0.08
	if spec.IsSlowLink(w.round.LinkRate()) {
		slack = 0.01
	}
	from := make([]int, len(w.columns.from))
	for i, sides := range w.columns.from {
		if from[i] = sides[skew.Probe]; sides[skew.Build] != spec.NoField {
			from[i] = spec.NoField
		}
	}
	return m.stream.Copy(stored, from, slack)
}
