package planner

import (
	"slices"
	"sort"

	"lockstep/internal/engine/split"
)

// A lookup writes a row where it was read. So where matches cluster, one range of rows for each rank cannot make both reading and
// writing even. Each rank then gets a piece of the dense rows and a piece of the sparse ones. Package schedule still sees
// one range for each, since it is given the rows in another order. See journal/even-writing.md.

// An order is some of a table's rows, numbered anew from 0. Those numbers are their places. A nil order is the table's own.
type order struct {
	// Runs are the rows, and Ends has the place after each.
	Runs []split.Span
	Ends []int64
	// Splits are the places for each of the ranks that it was made for.
	Splits []split.PlaceSpan

	sums *split.PlaceOffsets
}

func (o *order) len() int64 {
	if len(o.Ends) == 0 {
		return 0
	}
	return o.Ends[len(o.Ends)-1]
}

func (o *order) add(rows split.Span) {
	if last := len(o.Runs) - 1; last >= 0 && o.Runs[last].To == rows.From {
		o.Runs[last].To, o.Ends[last] = rows.To, o.len()+rows.Rows()
	} else if rows.Rows() > 0 {
		o.Runs, o.Ends = append(o.Runs, rows), append(o.Ends, o.len()+rows.Rows())
	}
}

// rows returns those at some places.
func (o *order) rows(places split.PlaceSpan) (runs []split.Span) {
	if o == nil || places.Rows() == 0 {
		return []split.Span{split.Span(places)}
	}
	for i := sort.Search(len(o.Ends), func(i int) bool { return o.Ends[i] > places.From }); places.Rows() > 0; i++ {
		shift, to := o.Runs[i].To-o.Ends[i], min(places.To, o.Ends[i])
		runs, places.From = append(runs, split.Span{From: places.From + shift, To: to + shift}), to
	}
	return runs
}

// cut cuts some spans of places wherever their rows are not adjacent.
func (o *order) cut(spans []split.PlaceSpan) (parts []split.PlaceSpan) {
	for _, s := range spans {
		for _, run := range o.rows(s) {
			parts, s.From = append(parts, split.PlaceSpan{From: s.From, To: s.From + run.Rows()}), s.From+run.Rows()
		}
	}
	return parts
}

// offsets relates its places to their bytes.
func (o *order) offsets(table *split.Offsets) *split.PlaceOffsets {
	if o == nil {
		return (*split.PlaceOffsets)(table)
	}
	if o.sums == nil {
		var groups []split.Group
		for _, run := range o.Runs {
			for run.Rows() > 0 {
				_, group := table.Group(run.From)
				part := split.Span{From: run.From, To: min(run.To, group.To)}
				groups, run.From = append(groups, split.Group{Rows: part.Rows(), Bytes: int64(table.Bytes(part))}), part.To
			}
		}
		o.sums = split.NewPlaceOffsets(groups)
	}
	return o.sums
}

// spread returns an order in which each of so many splits has an equal part of each of some classes of rows.
func spread(table *split.Offsets, classes []order, ranks int) *order {
	shares := make([][]split.Span, ranks)
	for i := range classes {
		rows := classes[i].offsets(table)
		parts := rows.Divide(rows.All(), ranks, split.Slack/2)
		if i%2 == 1 { // If matches thin out steadily, no rank then has the dense end of every class.
			slices.Reverse(parts)
		}
		for rank, part := range parts {
			shares[rank] = append(shares[rank], classes[i].rows(part)...)
		}
	}
	o := &order{}
	for _, share := range shares {
		from := o.len()
		for _, run := range share {
			o.add(run)
		}
		o.Splits = append(o.Splits, split.PlaceSpan{From: from, To: o.len()})
	}
	return o
}
