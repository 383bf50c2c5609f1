package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/internal/proto/control"
	"lockstep/store"
)

// A description is what every rank is told of a declared input.
type description struct {
	Name string
	// Refusal says why it is no table. The rest is then empty.
	Refusal string
	Schema  []byte
	// Declared is its listing.Source.Declared.
	Declared string
	// Conflicts has, by field, how the files disagree on it.
	Conflicts map[int]string
	// Metadata is a footer's for all fields but those of Conflicts and Undescribed, which has the reason for each.
	Metadata    map[string]string
	Undescribed map[int]string
	// Legacy has the fields that a reader brings into the proleptic calendar. Metadata describes them as they then are.
	Legacy map[int]annotation.Rebasing `cbor:",omitempty"`
	// CountsInt96 is that of the Input. The ranks then fill in InMicros.
	CountsInt96 bool `cbor:",omitempty"`
	// InMicros are the fields whose INT96 timestamps are counted in microseconds, and not in nanoseconds.
	InMicros []int `cbor:",omitempty"`
	// search is set in round 1.
	search search
	// Incomparable has, by field, the comparisons that a filter cannot make on the stored values.
	Incomparable map[int]meaning.Refusals `cbor:",omitempty"`
}

// A run is consecutive rows of a table.
type run struct {
	Pieces []scan.Piece
	// Groups are the row groups of those rows. The first and the last may be parts.
	Groups []split.Group
}

// deal inspects the inputs, and divides each among the ranks.
func deal(ctx context.Context, saved *lockstep.Saved, inputs []Input) (dealt, error) {
	if len(inputs) == 0 {
		return dealt{}, nil
	}
	tables, runs := make([]description, len(inputs)), make([][]run, saved.Ranks)
	for rank := range runs {
		runs[rank] = make([]run, len(inputs))
	}
	looks, ctx := errgroup.WithContext(ctx)
	for i, in := range inputs {
		looks.Go(func() error {
			t, refusal, err := inspect(ctx, saved, in)
			switch {
			case errors.Is(err, errChanged):
				return lockstep.Fatal(err)
			case err != nil, refusal != nil && (in.Listing != nil || control.MayPass(refusal)):
				return lockstep.Refuse(cmp.Or(err, refusal))
			case refusal != nil:
				tables[i] = description{Name: in.Name, Refusal: refusal.Error()}
				return nil
			}
			for rank, share := range runOf(t).divide(saved.Ranks, true) {
				runs[rank][i] = share
			}
			tables[i] = describe(in.Name, t)
			tables[i].CountsInt96 = in.CountsInt96
			tables[i].Incomparable, err = incomparable(ctx, t)
			return err
		})
	}
	if err := looks.Wait(); err != nil {
		return dealt{}, err
	}
	d := dealt{tables: lockstep.Encode(tables)}
	for _, own := range runs {
		d.runs = append(d.runs, lockstep.Encode(own))
	}
	return d, nil
}

// inspect returns a table, or why the input cannot be read as one, or why the job must not run at all.
func inspect(ctx context.Context, saved *lockstep.Saved, in Input) (t *table.Table, refusal, err error) {
	listed := in.Listing
	if listed == nil {
		if listed, refusal = listing.List(ctx, in.Source); refusal != nil {
			return nil, refusal, nil
		}
	}
	if err := listed.SetOutput(saved.Out); err != nil {
		return nil, nil, err
	}
	for _, reach := range in.Reaches(saved.Out) {
		if reach.WillFind(listing.Output{Ranks: saved.Ranks}) {
			return nil, fmt.Errorf("the output location %s is inside the input %s, and inputs are never written to", saved.Out, reach.Input), nil
		}
	}
	if in.Listing == nil {
		if refusal = listed.CheckFewOthers(ctx); refusal != nil {
			return nil, refusal, nil
		}
	}
	if t, refusal = table.Inspect(ctx, listed); errors.Is(refusal, listing.ErrBrokenOutput) {
		return nil, nil, refusal // It is no better if the program opens it by itself.
	} else if refusal != nil {
		return nil, refusal, nil
	}
	if in.Listing == nil {
		if url := otherThanPinned(t, in.Pinned); url != "" {
			return nil, nil, fmt.Errorf("%s %w", url, errChanged)
		}
	}
	if kept, opening := t.FitFooters(saved.Memory); kept+opening > lockstep.ProgramMemory(saved.Memory) {
		return nil, fmt.Errorf("the footers of %s need about %d MiB of memory: give the workers more, or write the table with fewer row groups in a file",
			in.Source, (kept+opening)>>20), nil
	}
	return t, nil, nil
}

var errChanged = errors.New("was added, changed or removed while the job began: run the same command again")

// otherThanPinned names a file by which a table differs from what the job's identity has of it, if there is one.
// The two were listed at different times, and the shares must be of the files that the job is known by.
func otherThanPinned(t *table.Table, pinned []store.Object) string {
	unseen, skipped := make(map[string]store.Object, len(pinned)), map[string]bool{}
	for _, o := range pinned {
		unseen[store.Absolute(o.Key)] = o
	}
	for _, s := range t.Skipped {
		skipped[store.Absolute(s.URL)] = true
	}
	for _, f := range t.Files {
		url := store.Absolute(f.URL)
		if o, found := unseen[url]; !found || o.Size != f.Size || o.Version != f.Version && !listing.IsStaged(f.URL) {
			return url
		}
		delete(unseen, url)
	}
	for url, o := range unseen {
		within := url
		for within != "" && !skipped[within] {
			within = within[:max(strings.LastIndexByte(within, '/'), 0)]
		}
		if within == "" && o.Size > 0 { // The marker of a folder in a bucket is not even skipped.
			return url
		}
	}
	return ""
}

func describe(name string, t *table.Table) description {
	d := description{Name: name, Schema: t.Schema.Marshal(), Declared: t.Source.Declared(), Conflicts: map[int]string{}, Undescribed: map[int]string{}, Legacy: map[int]annotation.Rebasing{}}
	var fields []int
	var columns []*annotation.Column
	for field := range t.Schema.Fields {
		if err := t.Conflict(field); err != nil {
			d.Conflicts[field] = err.Error()
			continue
		}
		c := t.Columns[field]
		if c.HasLegacyCalendar() {
			d.Legacy[field], c = c.Rebasing(), c.Proleptic()
		}
		if _, err := annotation.Metadata(t.Schema.Select(field), []*annotation.Column{c}); err != nil {
			d.Undescribed[field] = err.Error()
		} else {
			fields, columns = append(fields, field), append(columns, c)
		}
	}
	var err error
	if d.Metadata, err = annotation.Metadata(t.Schema.Select(fields...), columns); err != nil {
		for _, field := range fields {
			d.Undescribed[field] = err.Error()
		}
	}
	return d
}

// incomparable judges every kind of filter in advance, since only a step knows its own, and only the coordinator all footers.
func incomparable(ctx context.Context, t *table.Table) (map[int]meaning.Refusals, error) {
	byField := map[int]meaning.Refusals{}
	for field, typ := range meaning.TypesOf(ctx, t) {
		refusals := meaning.Refusals{}
		for kind, err := range meaning.CheckAllAsStored(expr.Column(0, typ)) {
			if control.MayPass(err) { // The categories could not be read.
				return nil, err
			}
			refusals[kind] = err.Error()
		}
		if len(refusals) > 0 {
			byField[field] = refusals
		}
	}
	return byField, ctx.Err()
}

// runOf returns all rows of a table.
func runOf(t *table.Table) (all run) {
	var rows int64
	for _, file := range t.Files {
		first := rows
		for _, g := range file.Groups {
			// Bytes in the file cost link time, and bytes in memory CPU time.
			all.Groups, rows = append(all.Groups, split.Group{Rows: g.Rows, Bytes: (g.Bytes + g.Size) / 2}), rows+g.Rows
		}
		if rows > first {
			all.Pieces = append(all.Pieces, scan.Piece{File: file.File, Span: split.Span{From: first, To: rows}, Base: first})
		}
	}
	return all
}

// divide cuts r into n runs of about equal bytes, some of which may be empty. If r is a whole table, no plain gzip file is cut.
func (r run) divide(n int, isTable bool) []run {
	offsets, runs := split.NewOffsets(r.Groups), make([]run, n)
	spans := offsets.Divide(offsets.All(), n, split.Slack)
	if isTable {
		spans = plan.KeepSequential(r.Pieces, spans)
	}
	for i, span := range spans {
		if span.Rows() > 0 {
			runs[i] = r.slice(offsets, span)
		}
	}
	return runs
}

// slice returns some rows of r, which are counted from its first.
func (r run) slice(offsets *split.Offsets, rows split.Span) (part run) {
	for at := rows.From; at < rows.To; {
		_, group := offsets.Group(at)
		span := split.Span{From: at, To: min(group.To, rows.To)}
		part.Groups, at = append(part.Groups, split.Group{Rows: span.Rows(), Bytes: int64(offsets.Bytes(span))}), span.To
	}
	from, to := r.Pieces[0].From+rows.From, r.Pieces[0].From+rows.To
	for i := sort.Search(len(r.Pieces), func(i int) bool { return r.Pieces[i].To > from }); from < to; i++ {
		p := r.Pieces[i]
		p.Span = split.Span{From: from, To: min(to, p.To)}
		part.Pieces, from = append(part.Pieces, p), p.To
	}
	part.Pieces = plan.TrimDeletions(part.Pieces)
	return part
}
