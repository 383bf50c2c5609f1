package answer

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/rivo/uniseg"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/report/display"
)

const (
	// shownRows is how many a terminal gets.
	shownRows = 40
	// measuredRows decide the widths of a table that is printed whole.
	measuredRows = 1000
	// leastWidth is how narrow a column is made before another is left out.
	leastWidth = 12
	// widestPadding keeps one long value from padding every row of a table that is printed whole.
	widestPadding = 60
	gap           = "  "
)

// printTable prints the first rows within a terminal's width. With no width it cuts nothing.
func (r *result) printTable(ctx context.Context, w io.Writer, width int) error {
	g := grid{out: bufio.NewWriter(w), terminal: width, waiting: make([][]string, 2)}
	for i, column := range r.columns {
		g.waiting[0] = append(g.waiting[0], string(display.AppendVisible(nil, []byte(r.Schema.Fields[i].Name))))
		g.waiting[1] = append(g.waiting[1], string(display.AppendVisible(nil, []byte(typeName(column)))))
		g.toRight = append(g.toRight, column.Type.IsNumber())
	}
	s, err := r.newSpeller(false)
	if err != nil {
		return err
	}
	wanted := r.Rows
	if width > 0 {
		wanted = min(wanted, shownRows)
	}
	left := wanted
	for b, err := range r.batches(ctx) {
		if err != nil {
			return err
		}
		rows := int(min(left, int64(b.Rows())))
		columns, err := s.spell(b, rows)
		if err != nil {
			return err
		}
		for row := range rows {
			g.waiting = append(g.waiting, cellsOf(columns, row))
		}
		if left -= int64(rows); left == 0 {
			break
		}
		if len(g.waiting) > measuredRows {
			if err := g.flush(); err != nil {
				return err
			}
		}
	}
	_ = g.flush() // The writer keeps its error.
	fmt.Fprint(g.out, display.Count(r.Rows, "row"))
	if wanted < r.Rows {
		fmt.Fprintf(g.out, " (%d shown)", wanted)
	}
	if len(g.widths) < len(r.columns) {
		fmt.Fprintf(g.out, ", %s (%d shown)", display.Count(int64(len(r.columns)), "column"), len(g.widths))
	}
	fmt.Fprintln(g.out)
	return g.out.Flush()
}

var unitNames = map[time.Duration]string{time.Nanosecond: "ns", time.Microsecond: "us", time.Millisecond: "ms", time.Second: "s"}

// typeName also has the unit that the numbers of a duration count.
func typeName(column *expr.Expr) string {
	name := strings.ToLower(column.Type.String())
	switch {
	case column.Type.Kind == expr.Struct && !column.Type.Variant:
		return "struct"
	case column.Type.Kind == expr.List && column.Type.Children[0].Children != nil:
		return "list"
	case unitNames[meaning.Of(column).Unit()] != "":
		return name + " (" + unitNames[meaning.Of(column).Unit()] + ")"
	}
	return name
}

func cellsOf(columns []*expr.Texts, row int) []string {
	cells := make([]string, len(columns))
	for i, column := range columns {
		switch text, present := column.At(row); {
		case !present:
			cells[i] = "NULL"
		case strings.Trim(string(text), "'") == "NULL":
			cells[i] = "'" + string(text) + "'"
		default:
			cells[i] = string(display.AppendVisible(nil, text))
		}
	}
	return cells
}

// A grid aligns cells. Its first two rows are the heading.
type grid struct {
	out      *bufio.Writer
	terminal int
	toRight  []bool
	waiting  [][]string
	widths   []int // of the columns that are shown, once they are measured
}

func (g *grid) flush() error {
	if g.widths == nil {
		g.measure()
		var rule []string
		for _, width := range g.widths {
			rule = append(rule, strings.Repeat("─", width))
		}
		g.waiting = slices.Insert(g.waiting, 2, rule)
	}
	for _, cells := range g.waiting {
		for i, width := range g.widths {
			cell := cells[i]
			if g.terminal > 0 {
				cell = cut(cell, width)
			}
			padding := strings.Repeat(" ", max(width-uniseg.StringWidth(cell), 0))
			switch isLast := i == len(g.widths)-1; {
			case g.toRight[i] && isLast:
				fmt.Fprint(g.out, padding, cell, "\n")
			case g.toRight[i]:
				fmt.Fprint(g.out, padding, cell, gap)
			case isLast:
				fmt.Fprint(g.out, cell, "\n")
			default:
				fmt.Fprint(g.out, cell, padding, gap)
			}
		}
	}
	g.waiting = g.waiting[:0]
	return g.out.Flush()
}

// measure makes the columns fit a terminal: it narrows the widest text, and leaves out the last columns if that is not enough.
// A number is never cut.
func (g *grid) measure() {
	g.widths = make([]int, len(g.toRight))
	least := make([]int, len(g.toRight))
	for row, cells := range g.waiting {
		for i, cell := range cells {
			width := uniseg.StringWidth(cell)
			if g.widths[i] = max(g.widths[i], min(width, max(g.terminal, widestPadding))); !g.toRight[i] || row < 2 {
				width = min(width, leastWidth)
			}
			least[i] = max(least[i], width)
		}
	}
	if g.terminal == 0 {
		return
	}
	room, shown := g.terminal-least[0], 1
	for ; shown < len(least) && room >= len(gap)+least[shown]; shown++ {
		room -= len(gap) + least[shown]
	}
	wanted := g.widths
	g.widths = least[:shown]
	for grown := true; grown; {
		grown = false
		for i := 0; i < shown && room > 0; i++ {
			if g.widths[i] < wanted[i] {
				g.widths[i], room, grown = g.widths[i]+1, room-1, true
			}
		}
	}
}

// cut ends text with an ellipsis if it is wider than width.
func cut(text string, width int) string {
	if uniseg.StringWidth(text) <= width {
		return text
	}
	end := 0
	for letters := uniseg.NewGraphemes(text); letters.Next() && letters.Width() < width; width -= letters.Width() {
		_, end = letters.Positions()
	}
	return text[:end] + "…"
}
