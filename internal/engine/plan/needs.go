package plan

import (
	"fmt"
	"slices"
)

// Needs returns, for each stage, the earlier ones that must be complete before it can give a row.
// It is an error if a set is read before all of it is filled, or is looked up after its matches were read.
func (q *Query) Needs() ([][]int, error) {
	type history struct {
		filler, askers []int
		read, settled  bool // a stage has relied on its rows being final, or on its matches
	}
	sets, needs := make([]history, len(q.Sets)), make([][]int, len(q.Stages))
	for i, stage := range q.Stages {
		for _, id := range stage.reads() {
			if uint(id) >= uint(len(sets)) || sets[id].filler == nil {
				return nil, fmt.Errorf("stage %d reads set %d, which no earlier stage fills", i, id)
			}
			needs[i], sets[id].read = append(needs[i], sets[id].filler...), true
		}
		if load := stage.Source.Load; load != nil && load.Only.Any() {
			needs[i], sets[load.Set].settled = append(needs[i], sets[load.Set].askers...), true
		}
		for _, id := range stage.lookups() {
			if sets[id].settled {
				return nil, fmt.Errorf("stage %d looks up set %d, whose matches have been read already", i, id)
			}
			sets[id].askers = append(sets[id].askers, i)
		}
		for _, id := range stage.fills() {
			if uint(id) >= uint(len(sets)) || sets[id].read {
				return nil, fmt.Errorf("stage %d fills set %d, which does not exist or has been read already", i, id)
			}
			sets[id].filler = append(sets[id].filler, i)
		}
		slices.Sort(needs[i])
		needs[i] = slices.Compact(needs[i])
	}
	return needs, nil
}

// Units returns how many rows or slices a source has. Its stage is complete when each is in a morsel that counts.
func (q *Query) Units(s Source) int64 {
	if s.Scan != nil {
		return q.Tables[s.Scan.Table].Rows
	}
	return int64(q.Sets[s.Load.Set].Buckets) * Slices
}

func (s Stage) reads() []SetID {
	if s.Source.Load != nil {
		return append(s.lookups(), s.Source.Load.Set)
	}
	return s.lookups()
}

func (s Stage) fills() (sets []SetID) {
	for _, o := range s.Operators {
		if o.Lookup != nil && o.Lookup.Later != nil {
			sets = append(sets, *o.Lookup.Later)
		}
	}
	if s.Sink.Fill != nil {
		return append(sets, s.Sink.Fill.Set)
	}
	return sets
}

func (s Stage) lookups() (sets []SetID) {
	for _, o := range s.Operators {
		if o.Lookup != nil {
			sets = append(sets, o.Lookup.Set)
		}
	}
	return sets
}
