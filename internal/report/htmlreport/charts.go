package htmlreport

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
)

// The drawing areas, in the units of page.html's view boxes.
const (
	plotWidth      = 1000.0
	timelineHeight = 300.0
	barsHeight     = 70.0
	// maxBands keeps a band wide enough to see. With more ranks than this,
	// neighbours share one and it shows the worst of them, so that a single
	// straggler among thousands still stands out.
	maxBands = 125
)

// band is the ranks from First up to but not including End.
type band struct{ First, End int }

func bandsOf(ranks int) []band {
	each := max((ranks+maxBands-1)/maxBands, 1)
	var bands []band
	for first := 0; first < ranks; first += each {
		bands = append(bands, band{first, min(first+each, ranks)})
	}
	return bands
}

// chartItem is a label or a symbol at a position in a chart.
type chartItem struct {
	X, Y        float64
	Class, Text string
}

type timeline struct {
	PerBand                int
	Work, Late             string // SVG paths: until a band's first rank finished, and its last
	Times, Ranks, Rounds   []chartItem
	Barriers, Dots, Events []chartItem
}

func timelineOf(r *report.Report) *timeline {
	if len(r.Rounds) == 0 || r.Workers == 0 {
		return nil
	}
	end := r.Rounds[len(r.Rounds)-1].Saved
	for _, i := range r.Incidents {
		end = max(end, i.At)
	}
	x := func(seconds float64) float64 { return plotWidth * seconds / max(end, 0.001) }
	ranks := max(r.Workers, len(r.Ranks)) // A job may have been resumed with fewer.
	y := func(rank float64) float64 { return timelineHeight * rank / float64(ranks) }

	bands := bandsOf(ranks)
	t := &timeline{PerBand: bands[0].End}
	var work, late strings.Builder
	for _, round := range r.Rounds {
		for _, b := range bands {
			finished := finishedIn(round, b.First, b.End)
			if len(finished) == 0 {
				continue
			}
			top, height := y(float64(b.First)), 0.85*y(float64(b.End-b.First))
			box(&work, x(round.Opened), top, x(slices.Min(finished)-round.Opened), height)
			box(&late, x(round.Opened), top, x(slices.Max(finished)-round.Opened), height)
		}
		t.Barriers = append(t.Barriers, chartItem{X: x(round.Saved)})
		const characterWidth = 7
		if label := fmt.Sprint(round.Round, " ", round.Label); x(round.Saved-round.Opened) > characterWidth*float64(len(label)) {
			t.Rounds = append(t.Rounds, chartItem{X: x(round.Opened), Text: label})
		}
	}
	t.Work, t.Late = work.String(), late.String()
	for _, i := range r.Incidents {
		m := chartItem{X: x(i.At), Y: y(float64(i.Rank) + 0.5), Class: string(i.Kind)}
		if i.Kind == report.Redo || i.Kind == report.Takeover {
			m.Text = fmt.Sprintf("%s at %.2f s. %s", i.Kind, i.At, i.Reason)
			t.Events = append(t.Events, m)
		} else {
			m.Text = fmt.Sprintf("rank %d: %s at %.2f s. %s", i.Rank, i.Kind, i.At, i.Reason)
			t.Dots = append(t.Dots, m)
		}
	}
	for _, at := range ticks(end, 0.001) {
		t.Times = append(t.Times, chartItem{X: x(at), Text: humanize.Ftoa(at) + " s"})
	}
	for _, rank := range ticks(float64(ranks-1), 1) {
		t.Ranks = append(t.Ranks, chartItem{Y: y(rank + 0.5), Text: humanize.Ftoa(rank)})
	}
	return t
}

// finishedIn returns when those of a range of ranks finished a round that had a part in it.
func finishedIn(round report.Round, first, end int) (times []float64) {
	for rank := first; rank < min(end, len(round.Finished)); rank++ {
		if _, closed := slices.BinarySearch(round.Closed, wire.Rank(rank)); !closed {
			times = append(times, round.Finished[rank])
		}
	}
	return times
}

func box(path *strings.Builder, x, y, width, height float64) {
	if width > 0 && height > 0 {
		fmt.Fprintf(path, "M%.1f %.1fh%.1fv%.1fH%.1fz", x, y, width, height, x)
	}
}

// ticks returns about ten round numbers from 0 to end, at least finest apart.
func ticks(end, finest float64) []float64 {
	wanted := max(end/10, finest)
	step := math.Pow(10, math.Floor(math.Log10(wanted)))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor >= wanted {
			step *= factor
			break
		}
	}
	var values []float64
	for n := 0.0; n*step <= end; n++ {
		values = append(values, n*step)
	}
	return values
}

// bars is a chart of one quantity by rank, stacked from its layers.
type bars struct {
	Title, Caption string
	Layers         []layer
	Mean           float64 // its y
	Ranks          []chartItem
}

type layer struct {
	Class, Path string
	of          func(report.Rank) int64
}

func trafficOf(r *report.Report) []bars {
	var charts []bars
	add := func(title string, format func(int64) string, layers ...layer) {
		if chart, ok := barsOf(r.Ranks, format, layers); ok {
			chart.Title = title
			charts = append(charts, chart)
		}
	}
	add("Received from other ranks, by route", display.Bytes,
		layer{Class: "work", of: func(r report.Rank) int64 { return r.BytesDirect }},
		layer{Class: "late", of: func(r report.Rank) int64 { return r.BytesForwarded }},
		layer{Class: "death", of: func(r report.Rank) int64 { return r.BytesRelayed }},
		layer{Class: "saving", of: func(r report.Rank) int64 { return r.BytesStored }})
	add("Received, its own share included", display.Bytes, layer{Class: "idle", of: func(r report.Rank) int64 { return r.ReceivedBytes }})
	add("Rows written", humanize.Comma, layer{Class: "idle", of: func(r report.Rank) int64 { return r.RowsOut }})
	add("Peak memory", display.Bytes, layer{Class: "idle", of: func(r report.Rank) int64 { return r.PeakRSS }})
	return charts
}

// barsOf reports false if there is nothing to draw.
func barsOf(ranks []report.Rank, format func(int64) string, layers []layer) (bars, bool) {
	totals := make([]int64, len(ranks))
	var sum int64
	for i, rank := range ranks {
		for _, l := range layers {
			totals[i] += l.of(rank)
		}
		sum += totals[i]
	}
	if sum <= 0 {
		return bars{}, false
	}
	most, mean := slices.Max(totals), float64(sum)/float64(len(ranks))
	x := func(rank float64) float64 { return plotWidth * rank / float64(len(ranks)) }
	scale := barsHeight / float64(most)

	paths := make([]strings.Builder, len(layers))
	for _, b := range bandsOf(len(ranks)) {
		largest := b.First + slices.Index(totals[b.First:b.End], slices.Max(totals[b.First:b.End]))
		top := barsHeight
		for i, l := range layers {
			height := scale * float64(l.of(ranks[largest]))
			top -= height
			box(&paths[i], x(float64(b.First)), top, 0.85*x(float64(b.End-b.First)), height)
		}
	}
	for i := range layers {
		layers[i].Path = paths[i].String()
	}
	busiest := slices.Index(totals, most)
	chart := bars{
		Layers: layers, Mean: barsHeight - scale*mean,
		Caption: fmt.Sprintf("mean %s; most %s, on rank %d (%s NAT), %.2f times the mean",
			format(int64(mean)), format(most), busiest, cmp.Or(ranks[busiest].NAT, "unknown"), float64(most)/mean),
	}
	for _, rank := range ticks(float64(len(ranks)-1), 1) {
		chart.Ranks = append(chart.Ranks, chartItem{X: x(rank + 0.4), Text: humanize.Ftoa(rank)})
	}
	return chart, true
}
