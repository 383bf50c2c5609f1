package scan

import (
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/split"
)

// Copying says which row groups a scan hands out as they are stored too, so that a writer can copy their chunks.
type Copying struct {
	// Passes reports whether each of some rows, counted as in Segment.Offset, will be written once and in order.
	// If it is nil, none will.
	Passes func(offset, rows int64) bool
	Codec  parquet.Codec // the writer's
	// Least and Most bound such a row group's bytes. It becomes a segment and a row group of the output, and is held whole.
	Least, Most int
}

// wholeGroups returns the row groups of a segment, counted in its file, if each should be a segment that is copied.
func (o Options) wholeGroups(view *parquet.View, rows split.Span, offset int64) []parquet.Group {
	if o.Copying.Passes == nil {
		return nil
	}
	groups := view.File.GroupsOf(rows.From, rows.To)
	for i := range groups {
		g := &groups[i]
		if bytes, _ := view.Weigh(g); g.Bytes < int64(o.Copying.Least) || bytes > int64(o.Copying.Most) || !view.MayCopy(g, o.Copying.Codec) {
			return nil
		}
	}
	if groups == nil || !o.Copying.Passes(offset, rows.Rows()) {
		return nil
	}
	return groups
}

// Stored returns the segment as its file has it, if it is a row group that Options.Copying has chosen, and otherwise nil.
// It is called before Read, and the result is valid until that returns.
func (s *Segment) Stored() *parquet.Stored { return s.reader.Stored() }
