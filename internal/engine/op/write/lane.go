package write

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/engine/op"
)

// A lane is one goroutine's way into the files.
//
// Where rows have an order, each op.Part gets row groups of its own, which are written only after those of the part before. But behind
// a selective join or filter, those would be tiny. So a lane holds a part's rows for as long as they are few, and if the part ends
// so, it waits its turn and gives them to a stream that all lanes share.
type lane struct {
	*hive.Stream
	shared *hive.Stream // which is a single lane's own
	schema *columnar.Schema
	room   int // for the rows that it holds

	awaitTurn func() error
	holds     bool
	held      *columnar.Batch // nil if it has no rows
}

// Rows are few while no batch has more than fewRows, and all take no more than a row group's bytes over partOfGroup.
const fewRows, partOfGroup = 2048, 8

func (l *lane) begin(p op.Part) error {
	if l.awaitTurn, l.holds = p.Wait, true; l.Stream != l.shared {
		l.Wait = func() error {
			if err := p.Wait(); err != nil {
				return err
			}
			return l.shared.Flush()
		}
	}
	return nil
}

func (l *lane) write(b *columnar.Batch) error {
	if l.holds = l.holds && b.Rows() <= fewRows && l.heldBytes()+b.Size() <= l.room; !l.holds {
		if err := l.giveTo(l.Stream); err != nil {
			return err
		}
		return l.Write(b)
	}
	if l.held == nil {
		l.held = columnar.NewBatch(l.schema)
	}
	l.held.Append(b, 0, b.Rows())
	l.held.Flatten() // The dictionaries are the caller's.
	return nil
}

func (l *lane) heldBytes() int {
	if l.held == nil {
		return 0
	}
	return l.held.Size()
}

func (l *lane) giveTo(s *hive.Stream) error {
	held := l.held
	if l.held = nil; held == nil {
		return nil
	}
	return s.Write(held)
}

func (l *lane) end() error {
	defer func() { l.Wait, l.holds = nil, false }()
	if !l.holds {
		return l.Flush()
	} else if l.held == nil {
		return nil
	}
	if err := l.awaitTurn(); err != nil {
		return err
	}
	return l.giveTo(l.shared)
}
