package planner

import (
	"math"
	"slices"
	"sort"
	"strings"

	"lockstep"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/join/internal/spec"
)

// tableState is an input and how far the job has got with it.
type tableState struct {
	Catalog catalog
	Pilot   pilotSample
	// RowBytes and KeyBytes are the means in the files.
	RowBytes, KeyBytes float64
	Columns            float64
	// Indexed counts the columns but the keys, each by how much of an index's two bytes its values take in the files.
	Indexed float64
	// Clustered says that row groups hold different ranges of keys.
	Clustered bool
	// Pruned says that a filter has ruled out some row groups.
	Pruned bool
	// Combines and Held are the Job's if this is the build table, and the next two if it is the probe table.
	Combines bool
	Held     float64
	SortedBy string
	// TooLargeFor is the memory of the workers that could not hold it, if any have tried.
	TooLargeFor int64
	// KeyIsWritten says that the output has a key column of this table.
	KeyIsWritten bool

	// Splits has what remains of each rank's part of the table. Every round takes a slice
	// of every split, so that each round is like the whole table even if that is sorted.
	// Given has the slices of the round last planned, which are still in the splits.
	Splits, Given []split.Span
	Left          []split.Span // what ranks have left to a later round
	Covered       []split.Span // what ranks have reported reading
	Outcomes      spec.Outcomes
	Rounds        int
}

func newTableState(in *table.Table, keys []int, ranks int) tableState {
	t := tableState{Columns: float64(len(in.Schema.Leaves)), Clustered: slices.ContainsFunc(keys, in.Clustered), Pruned: in.Pruned > 0}
	t.Pilot.KeyBytes, t.KeyBytes = in.RowBytes(keys)
	for i, field := range in.Schema.Fields {
		if field.Nested {
			t.Indexed += float64(field.End - field.First)
		} else if !slices.Contains(keys, i) {
			_, stored := in.RowBytes([]int{i})
			t.Indexed += min(stored/2, 1)
		}
	}
	c, rows := &t.Catalog, int64(0)
	for _, file := range in.Files {
		for i, g := range file.Groups {
			if i == 0 || g.First != file.Groups[i-1].First+file.Groups[i-1].Rows {
				c.Files = append(c.Files, scan.Piece{File: file.File, Span: split.Span{From: rows}, Base: rows - g.First})
			}
			// Bytes in the file cost link time, and bytes in memory CPU time.
			c.Groups, c.Starts = append(c.Groups, split.Group{Rows: g.Rows, Bytes: (g.Bytes + g.Size) / 2}), append(c.Starts, g.Offset)
			rows, t.RowBytes = rows+g.Rows, t.RowBytes+float64(g.Bytes)/float64(in.Rows)
			c.Files[len(c.Files)-1].To, c.Ends = rows, append(c.Ends, g.End)
		}
	}
	t.restart(ranks)
	return t
}

// restart makes all of the table unread.
func (t *tableState) restart(ranks int) {
	rows, slack := t.Catalog.offsets(), split.Slack
	if t.Pruned { // Few row groups may be left, and each rank that shares one may fetch all of it.
		const unevenBytes = 16 * spec.MiB
		slack = max(slack, unevenBytes*float64(ranks)/max(rows.Bytes(rows.All()), 1))
	}
	t.Splits, t.Covered, t.Rounds, t.Outcomes = rows.Divide(rows.All(), ranks, slack), nil, 0, spec.Outcomes{}
}

// keepFilesWhole gives each file to a rank of its own, if none is much larger than a share.
// Half a file and half of the next would take two requests, and one more for a footer.
func (t *tableState) keepFilesWhole() {
	const mostLarger = 1.125
	rows, splits := t.Catalog.offsets(), make([]split.Span, len(t.Splits))
	for i, file := range t.Catalog.pieces(rows.All()) {
		if i == len(splits) || rows.Bytes(file.Span) > mostLarger*rows.Bytes(rows.All())/float64(len(splits)) {
			return
		}
		splits[i] = file.Span
	}
	t.Splits = splits
}

func (t *tableState) unread() bool { return hasRows(t.Splits) || len(t.Left) > 0 }

// allGiven reports whether the round last planned has all rows that remain.
func (t *tableState) allGiven() bool { return len(t.Left) == 0 && slices.Equal(t.Given, t.Splits) }

func hasRows(spans []split.Span) bool {
	return slices.ContainsFunc(spans, func(s split.Span) bool { return s.Rows() > 0 })
}

// helpersToAShare is the most ranks that one rank's rows are spread over. Each costs a
// frame to and from every rank, and more would save less time than those take.
const helpersToAShare = 16

// nearestEdge is the slack with which any cut moves to the edge of a row group, unless those are too few.
const nearestEdge = 0.5

// dealLeftover makes splits of the rows that were left, for the ranks that were not late in the last round.
func (t *tableState) dealLeftover(ranks []rankState) {
	var helpers []int
	for rank, r := range ranks {
		if !r.Late {
			helpers = append(helpers, rank)
		}
	}
	var parts []split.Span
	n := min(len(t.Left), len(helpers))
	for _, s := range t.Left[:n] {
		parts = append(parts, t.Catalog.offsets().Divide(s, min(len(helpers)/n, helpersToAShare), nearestEdge)...)
	}
	for i, part := range parts {
		t.Splits[helpers[i*len(helpers)/len(parts)]] = part
	}
	t.Left = t.Left[n:]
}

// giveOut returns each rank's share of the first of so many rounds.
func (p *planner) giveOut(w work, rounds int) []spec.Share {
	shares := make([]spec.Share, len(p.Ranks))
	for side := range p.Tables {
		t := &p.Tables[side]
		t.Given = make([]split.Span, len(p.Ranks))
		for rank := 0; rank < len(p.Ranks) && p.Phase.Reads(skew.Side(side)); rank++ {
			given := t.Catalog.offsets().Head(t.Splits[rank], rounds)
			// A few rows of a large row group can cost as much as all, so a slice of build rows is not to pay for two.
			if skew.Side(side) == skew.Build && given.To < t.Splits[rank].To {
				if _, next := t.Catalog.offsets().Group(given.To); next.From > given.From && next.Rows() > given.Rows() {
					given.To = next.From
				}
			}
			t.Given[rank] = given
		}
	}
	askers := []lockstep.Rank{}
	for rank, r := range p.Ranks {
		shares[rank] = spec.Share{Build: p.waves(skew.Build, rank, w)[0], Probe: p.waves(skew.Probe, rank, w), Decided: r.Decided, Footprint: r.Footprint}
		if p.Tables[skew.Probe].Given[rank].Rows() > 0 {
			askers = append(askers, lockstep.Rank(rank))
		}
	}
	// While the partitions are built all ranks ask, since that is how one that overflows stops the others.
	if p.Phase == spec.Probing && len(askers) < len(p.Ranks) {
		p.Askers = askers
	}
	return shares
}

const (
	// largestFetch keeps the wait for a rank's first rows short.
	largestFetch = 128 * spec.MiB
	// A row group that a rank shares is fetched whole if that wastes at most wasteShare of the
	// rank's bytes, or wasteSeconds of its link's time. Otherwise its pages are read one column
	// at a time, which takes dozens of requests.
	wasteShare, wasteSeconds, leastWaste = 1.0 / 16, 0.4, 256 * spec.KiB
)

// waves cuts what a rank is given of a table into waves, and those into pieces of one request each.
// A wave waits for the rank that has most of it, so they are even although that cuts files.
func (p *planner) waves(side skew.Side, rank int, w work) (waves [][]scan.Piece) {
	t, n := &p.Tables[side], 1
	if side == skew.Probe {
		n = w.waves
	}
	waste := int64(max(wasteShare*p.storedBytes(w), wasteSeconds*float64(p.saved.LinkRate), leastWaste))
	for _, wave := range t.Catalog.offsets().Divide(t.Given[rank], n, nearestEdge) {
		pieces := t.Catalog.pieces(wave)
		if p.prefetches(side) {
			pieces = p.fetches(side, pieces, waste)
		}
		waves = append(waves, pieces)
	}
	return waves
}

// fetches says which bytes of one wave's files are fetched ahead.
func (p *planner) fetches(side skew.Side, files []scan.Piece, waste int64) (pieces []scan.Piece) {
	t, held := &p.Tables[side], int64(0)
	offsets := t.Catalog.offsets()
	for _, file := range files {
		first, _ := offsets.Group(file.From)
		last, _ := offsets.Group(file.To - 1)
		parts := min(float64(file.Rows())*t.RowBytes/float64(min(p.Sizes.Prefetch/2, largestFetch)), float64(1+last-first))
		for _, part := range offsets.Divide(file.Span, max(int(math.Ceil(parts)), 1), nearestEdge) {
			for _, piece := range t.Catalog.fetches(file, part, waste) {
				if held+piece.Bytes > p.Sizes.Prefetch || piece.LargeFooter { // of which each piece would have a copy
					piece.Offset, piece.Bytes = 0, 0
				} else if side == skew.Probe && p.Plan == spec.PlanLookup { // which holds all of a wave at once
					held += piece.Bytes
				}
				pieces = append(pieces, piece)
			}
		}
	}
	return pieces
}

// prefetches reports whether a table's pieces are fetched whole. They are not if that
// would fetch other columns too, and local files are in the kernel's cache as it is.
func (p *planner) prefetches(side skew.Side) bool {
	files := p.Tables[side].Catalog.Files
	return !p.Job.Layout.Partial[p.Job.Which(side)] && len(files) > 0 && strings.HasPrefix(files[0].URL, "s3://")
}

// catalog is an input table, pinned to the versions that its files had when
// the job began.
type catalog struct {
	// Files are those with rows. One is there twice if row groups in its middle are pruned.
	Files        []scan.Piece
	Groups       []split.Group
	Starts, Ends []int64 // by group: its offsets in its file

	sums *split.Offsets
}

func (c *catalog) offsets() *split.Offsets {
	if c.sums == nil {
		c.sums = split.NewOffsets(c.Groups)
	}
	return c.sums
}

// pieces returns the parts of files that spans stand for.
func (c *catalog) pieces(spans ...split.Span) (pieces []scan.Piece) {
	for _, s := range spans {
		for i := sort.Search(len(c.Files), func(i int) bool { return c.Files[i].To > s.From }); s.Rows() > 0; i++ {
			p := c.Files[i]
			p.Span = split.Span{From: s.From, To: min(s.To, p.To)}
			pieces = append(pieces, p)
			s.From = p.To
		}
	}
	return pieces
}

// fetches returns some rows of a file as one piece with its bytes. A row group at either end
// becomes a piece without bytes if fetching it would waste more than so many.
func (c *catalog) fetches(file scan.Piece, rows split.Span, waste int64) (pieces []scan.Piece) {
	for rows.Rows() > 0 {
		i, group := c.offsets().Group(rows.From)
		piece := file
		piece.Span = split.Span{From: rows.From, To: min(rows.To, group.To)}
		if bytes := c.Ends[i] - c.Starts[i]; float64(bytes)*(1-float64(piece.Rows())/float64(group.Rows())) <= float64(waste) {
			piece.Offset, piece.Bytes = c.Starts[i], max(bytes, 0)
		}
		if n := len(pieces) - 1; n >= 0 && piece.Bytes > 0 && pieces[n].Bytes > 0 {
			pieces[n].To, pieces[n].Bytes = piece.To, pieces[n].Bytes+piece.Bytes
		} else {
			pieces = append(pieces, piece)
		}
		rows.From = piece.To
	}
	return pieces
}
