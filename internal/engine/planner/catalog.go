package planner

import (
	"math"
	"sort"

	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// catalog is an input table, pinned to the versions that its files had when
// the job began.
type catalog struct {
	// Files are those with rows. One is there twice if row groups in its middle are pruned.
	Files        []plan.Piece
	Groups       []split.Group
	Starts, Ends []int64 // by group: its offsets in its file
	// Footers has one for each of the input's files, and FooterOf the place there of each of Files.
	Footers  []table.FooterSize
	FooterOf []int

	sums   *split.Offsets
	recuts map[string][]listing.Recut // the job's
	// isPart says, by group, that it is a part of a row group, and has the offsets of the whole. It is nil if there are no recuts.
	isPart []bool
}

func (c *catalog) offsets() *split.Offsets {
	if c.sums == nil {
		c.sums = split.NewOffsets(c.Groups)
	}
	return c.sums
}

// pieces returns the parts of files that spans stand for.
func (c *catalog) pieces(spans ...split.Span) []plan.Piece {
	return c.piecesFor(math.MaxInt64, spans...)
}

// piecesFor is pieces for a worker, which may have less memory than the first ones had.
func (c *catalog) piecesFor(memory int64, spans ...split.Span) (pieces []plan.Piece) {
	for _, s := range spans {
		for i := sort.Search(len(c.Files), func(i int) bool { return c.Files[i].To > s.From }); s.Rows() > 0; i++ {
			p := c.Files[i]
			p.Span = split.Span{From: s.From, To: min(s.To, p.To)}
			p.LargeFooter = p.LargeFooter || p.Section == nil && c.FooterOf != nil && c.Footers[c.FooterOf[i]].IsLarge(memory)
			p.Recuts = c.recutsOf(&p)
			pieces = append(pieces, p)
			s.From = p.To
		}
	}
	return pieces
}

// fetches returns some rows of a file as one piece with its bytes. A row group at either end
// becomes a piece without bytes if fetching it would waste more than so many. So does a part of one.
func (c *catalog) fetches(file plan.Piece, rows split.Span, waste int64) (pieces []plan.Piece) {
	for rows.Rows() > 0 {
		i, group := c.offsets().Group(rows.From)
		piece := file
		piece.Span = split.Span{From: rows.From, To: min(rows.To, group.To)}
		if bytes := c.Ends[i] - c.Starts[i]; (c.isPart == nil || !c.isPart[i]) && float64(bytes)*(1-float64(piece.Rows())/float64(group.Rows())) <= float64(waste) {
			piece.Offset, piece.Bytes = c.Starts[i], max(bytes, 0)
		}
		if n := len(pieces) - 1; n >= 0 && piece.Bytes > 0 && pieces[n].Bytes > 0 && pieces[n].Offset+pieces[n].Bytes == piece.Offset {
			pieces[n].To, pieces[n].Bytes = piece.To, pieces[n].Bytes+piece.Bytes
		} else {
			pieces = append(pieces, piece)
		}
		rows.From = piece.To
	}
	return pieces
}
