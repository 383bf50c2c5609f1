package sim

import (
	"math/rand/v2"

	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// A program is a model of what a job computes, and knows its right answer.
type program interface {
	// plan follows last, whose round has been saved. At first both are nil.
	// The plan's Common is the same as its State.
	plan(last *joblog.Plan, save *joblog.Save) *joblog.Plan
	// begin is called once a worker has loaded the checkpoint under a key.
	begin(v *worker, key string) step
	checkSave(before, save *joblog.Save)
	checkOutput(files []joblog.File)
}

// A step is a run of the program in one round at one rank.
type step interface {
	// advance takes the step a little further, and reports whether it could.
	advance() bool
	use(exchange.Batch)
	tick()
}

// An outbox is what the open operation has yet to send.
type outbox []outgoing

type outgoing struct {
	to   wire.Rank
	data []byte // nil ends the stream
	last bool
}

// sendOne reports whether the machine had room.
func (o *outbox) sendOne(m *exchange.Machine) bool {
	switch l := (*o)[0]; {
	case l.data == nil:
		m.End(l.to)
	case m.MakeRoom(len(l.data)):
		m.Send(l.to, l.data, exchange.Sum(l.data), l.last)
	default:
		return false
	}
	*o = (*o)[1:]
	return true
}

// noise is what batches are cut from, since allocating them was most of a run's
// time. Nothing writes to it.
var noise = func() []byte {
	b := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

var batchSizes = []int{9, 100, 5 << 10, 17 << 10}
