package run

import (
	"crypto/sha256"
	"fmt"
	"runtime"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

// A planned stage is a plan.Stage with its schemas read.
type planned struct {
	*plan.Stage
	table *scan.Table // if it scans
	// schemas are those of the source's rows, and then of each operator's.
	schemas []*columnar.Schema
	// links are its lookups in sets of buckets. All other operators are local.
	links []link
}

// A link is the operator at some place of a stage.
type link struct {
	*plan.Lookup
	at int
	// keyed says to which buckets its keys go.
	keyed   *shuffle.Set
	matcher *pair.Matcher
}

// openQuery reads the sets and the stages.
func (s *rankRound) openQuery() (err error) {
	q := &s.Query
	if len(q.Sets) == 0 {
		q.Sets = make([]plan.Set, 1)
	}
	s.sets, s.broadcasts = make([]*bucket.Set, len(q.Sets)), make([]*broadcastSet, len(q.Sets))
	s.parsed = schemas{}
	for id := range q.Sets {
		if err := s.openSet(plan.SetID(id)); err != nil {
			return fmt.Errorf("set %d: %w", id, err)
		}
	}
	for id, w := range s.broadcasts {
		if w == nil {
			continue
		}
		b := w.Broadcast
		if w.stage, err = s.openStage(&plan.Stage{Source: plan.Source{Scan: &b.Scan}, Operators: b.Operators, Sink: plan.Sink{Fill: &plan.Fill{Set: plan.SetID(id)}}}); err != nil {
			return fmt.Errorf("set %d: %w", id, err)
		}
	}
	for i := range q.Stages {
		st, err := s.openStage(&q.Stages[i])
		if err != nil {
			return fmt.Errorf("stage %d: %w", i, err)
		}
		s.stages = append(s.stages, st)
	}
	return nil
}

// schemas has equal ones once, since one of thousands of columns takes megabytes.
type schemas map[[sha256.Size]byte]*columnar.Schema

func (s schemas) parse(marshalled []byte) (_ *columnar.Schema, err error) {
	name := sha256.Sum256(marshalled)
	if s[name] == nil {
		s[name], err = columnar.ParseSchema(marshalled)
	}
	return s[name], err
}

func (s *rankRound) openSet(id plan.SetID) (err error) {
	p := &s.Query.Sets[id]
	switch {
	case p.Schema == nil: // The step does not use it.
		p.Buckets = 0
		return nil
	case p.Broadcast != nil:
		s.broadcasts[id] = &broadcastSet{Set: p, built: make(chan struct{})}
		return nil
	}
	set := &shuffle.Set{Partitions: p.Buckets / place.Cut, Side: p.Side, KeepsNull: p.KeepsNull, Combines: p.Combines}
	s.sets[id] = &bucket.Set{Set: set, Held: p.Held, Placed: p.Scale != 0, Rows: p.Rows, RowBytes: p.RowBytes}
	if set.Schema, err = s.parsed.parse(p.Schema); err != nil {
		return err
	}
	if id == flow.Passing {
		set.Routes = s.sets[flow.Own].Routes
	} else if set.Routes, err = skew.NewRouter(set.Partitions, p.Grids); err != nil {
		return err
	}
	if p.Scale != 0 {
		set.Format = key.Places(set.Schema, p.Scale)
		return nil
	}
	against, err := s.parsed.parse(p.Against)
	if err != nil {
		return err
	}
	set.Format = key.Of(set.Schema, p.Key, against, against.LeavesOf(nil), s.Query.Seed) // Keys are flat.
	if id == flow.Passing {
		return nil
	}
	var held []int
	if len(p.Held) > 0 {
		held = set.Schema.LeavesOf(p.Held)
	}
	layout, err := columnar.NewLayout(set.Schema, held, p.Codes)
	if err == nil {
		set.Pack(layout)
	}
	return err
}

func (s *rankRound) openStage(p *plan.Stage) (_ *planned, err error) {
	st := &planned{Stage: p, schemas: make([]*columnar.Schema, 1+len(p.Operators))}
	if load := p.Source.Load; load == nil {
		s.fit(p.Source.Scan.Filter)
		if st.table, err = s.openTable(p.Source.Scan); err != nil {
			return nil, err
		}
		st.schemas[0] = st.table.Schema
	} else if st.schemas[0] = s.sets[load.Set].Schema; load.Set == flow.Own && !s.sets[load.Set].Placed {
		st.schemas[0] = st.schemas[0].Select(s.sets[load.Set].Held...)
	}
	for i, o := range p.Operators {
		s.fit(o.Expressions()...)
		if st.schemas[i+1], err = s.parsed.parse(o.Schema); err == nil && o.Lookup != nil && s.broadcasts[o.Lookup.Set] == nil {
			err = s.addLink(st, i)
		}
		if err != nil {
			return nil, fmt.Errorf("operator %d: %w", i, err)
		}
		if o.Place != nil && o.Place.Samples != nil {
			s.broadcasts[*o.Place.Samples].isSample = true
		} else if o.Window != nil && o.Window.Summaries != nil {
			s.broadcasts[*o.Window.Summaries].window = o.Window
		}
	}
	return st, nil
}

// fit changes some of the plan's expressions, so that they stay within the worker's memory.
func (s *rankRound) fit(expressions ...*expr.Expr) {
	for _, e := range expressions {
		e.Compact()
		e.Limit(lockstep.ProgramMemory(s.round.Memory()))
	}
}

func (s *rankRound) addLink(st *planned, at int) (err error) {
	if st.Sink.Fill != nil || st.table == nil && (at > 0 || st.Source.Load.Set != flow.Passing) {
		return errMisplaced
	}
	l := link{Lookup: st.Operators[at].Lookup, at: at}
	set, in := s.sets[l.Set], st.schemas[at]
	set.Padded = set.Padded || l.Pairs && l.Alone.Any()
	l.keyed = &shuffle.Set{Schema: in, Format: key.Of(in, l.Key, set.Schema, set.Format.Fields, s.Query.Seed), Partitions: set.Partitions, Routes: set.Routes, Side: set.Side.Other()}
	var held *columnar.Schema
	if len(set.Held) > 0 {
		held = set.Schema.Select(set.Held...)
	}
	l.matcher, err = pair.New(l.Lookup, in, held, st.schemas[at+1], s.Sizes.BatchBytes)
	st.links = append(st.links, l)
	return err
}

func (s *rankRound) openTable(p *plan.Scan) (*scan.Table, error) {
	encoded, err := exactjson.Marshal(p)
	name := fmt.Sprintf("%x", sha256.Sum256(encoded)) // A filter can take megabytes.
	if err == nil && s.tables[name] == nil {
		s.tables[name], err = scan.Open(&s.Query.Tables[p.Table], p)
	}
	return s.tables[name], err
}

// matchers returns how many goroutines should write the output.
func (s *rankRound) matchers() int { return min(runtime.GOMAXPROCS(0), s.Sizes.Matchers) }

// limits returns those of a scan whose rows travel to other ranks, or else are paired where they are. The limits at
// which it fails are not in the plan, so that such a job can be resumed with more memory.
func (s *rankRound) limits(st *planned, z *plan.Sizes, travels bool) scan.Limits {
	memory := s.round.Memory()
	l := scan.Limits{
		Window: z.Window, BatchRows: z.MatchRows, BatchBytes: z.MatchBytes, KeyBytes: z.BatchBytes,
		PageBytes: plan.PageBytes(memory, 1), RowBytes: z.LargestRow(memory, s.matchers(), travels), Crowded: z.Crowded,
		Spill: table.Spills(s.round, plan.ScratchCodec(memory)), WaitBytes: scan.WaitBytes(s.round.LinkRate()),
	}
	if travels {
		l.BatchRows, l.BatchBytes = z.BatchRows, z.BatchBytes
	}
	if s.Query.Tables[st.Source.Scan.Table].Admitted {
		l.RowBytes = 0
	}
	return l
}
