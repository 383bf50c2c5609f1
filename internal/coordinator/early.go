package coordinator

import (
	"context"
	"sync"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// earlyLaunches starts a new job's workers while the job is being planned and
// its location claimed, which take about as long as a function's cold start.
//
// Those workers get no rank yet. Their connections wait in the listener's
// queue until the first log entry is written, and if the job is refused they find
// nobody there, and end. One goroutine owns an earlyLaunches.
type earlyLaunches struct {
	launching sync.WaitGroup
	answers   map[earlyTicket]chan error // each launch's result, until take is called for it
}

type earlyTicket struct {
	job  wire.Job
	peer wire.Peer
}

// start launches every rank and spare with the ticket that the job's first Machine will
// give it. It does so only once, however often a race for the location is lost.
func (e *earlyLaunches) start(ctx context.Context, c *Coordinator, job wire.Job) {
	if e.answers != nil {
		return
	}
	c.openTunnels(job, 0)
	e.answers = map[earlyTicket]chan error{}
	for r := range wire.Rank(c.Config.Ranks + c.Config.Spares) {
		ticket, answer := control.Ticket{Job: job, Peer: machine.FirstHolder(r)}, make(chan error, 1)
		e.answers[earlyTicket{job, ticket.Peer}] = answer
		e.launching.Go(func() { answer <- c.launch(ctx, ticket) })
	}
}

// take returns the channel that gets the result of a ticket's early launch, or nil
// if the ticket was not launched early.
func (e *earlyLaunches) take(ticket control.Ticket) <-chan error {
	key := earlyTicket{ticket.Job, ticket.Peer}
	defer delete(e.answers, key)
	return e.answers[key]
}
