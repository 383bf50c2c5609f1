package plan

import (
	"fmt"
	"slices"
)

// Needs returns, for each stage, the earlier ones that must be complete before it can give a row.
// It is an error if a set is used before it is filled, is filled twice, or is looked up after its matches were read.
func (q *Query) Needs() ([][]int, error) {
	type history struct {
		filler, askers []int
		settled        bool // a stage has relied on its matches being final
	}
	sets, needs := make([]history, len(q.Sets)), make([][]int, len(q.Stages))
	for i, stage := range q.Stages {
		for _, id := range stage.reads() {
			if uint(id) >= uint(len(sets)) || sets[id].filler == nil {
				return nil, fmt.Errorf("stage %d reads set %d, which no earlier stage fills", i, id)
			}
			needs[i] = append(needs[i], sets[id].filler...)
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
		if fill := stage.Sink.Fill; fill != nil {
			if uint(fill.Set) >= uint(len(sets)) || sets[fill.Set].filler != nil {
				return nil, fmt.Errorf("stage %d fills set %d, which does not exist or is filled already", i, fill.Set)
			}
			sets[fill.Set].filler = []int{i}
		}
		slices.Sort(needs[i])
		needs[i] = slices.Compact(needs[i])
	}
	return needs, nil
}

// Units returns how many rows or buckets a source has. Its stage is complete when each is in a morsel that counts.
func (q *Query) Units(s Source) int64 {
	if s.Scan != nil {
		return q.Tables[s.Scan.Table].Rows
	}
	return int64(q.Sets[s.Load.Set].Buckets)
}

func (s Stage) reads() []SetID {
	if s.Source.Load != nil {
		return append(s.lookups(), s.Source.Load.Set)
	}
	return s.lookups()
}

func (s Stage) lookups() (sets []SetID) {
	for _, o := range s.Operators {
		if o.Lookup != nil {
			sets = append(sets, o.Lookup.Set)
		}
	}
	return sets
}
