package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"lockstep/internal/build"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	// redialAfter is how long a coordinator may send nothing before the worker
	// looks for another way to it, or for another coordinator. It has to leave
	// time to get there before the worker is taken for dead.
	redialAfter  = 5 * control.HeartbeatInterval / 2
	pollInterval = 200 * time.Millisecond
	// stallTimeout is how long a handshake may take, and how long a message of any size may
	// make no progress. It is generous, since a thousand workers may connect at once.
	stallTimeout = 10 * time.Second
	// orphanedAfter is how long a worker goes on running, at a cost, without a coordinator.
	orphanedAfter = 30 * time.Second
	// spareTimeout is how long a spare waits on a silent coordinator. The next one may need its place in the quota.
	spareTimeout = 5 * time.Second
)

var errOrphaned = errors.New("it has found no coordinator for " + orphanedAfter.String())

var errPlanned = errors.New("the coordinator has planned the job, and must be dialled again")

// dismissal is a coordinator's reason for ending a worker that is not at fault.
type dismissal string

func (d dismissal) Error() string { return string(d) }

const errNotNeeded = dismissal("it was a spare, and has lost its coordinator")

// dismissed returns the reason in a message that ends the worker.
func dismissed(down control.Down) error {
	if down.Evicted {
		return errors.New(down.Dismiss)
	}
	return dismissal(down.Dismiss)
}

// coordinatorClient is a worker's connection to whichever coordinator is in charge.
type coordinatorClient struct {
	invocation control.Invocation
	build      build.ID
	credential identity.Credential
	deadline   time.Time
	epoch      wire.Epoch
	// arrived is when a coordinator first took the worker in.
	arrived time.Time
	// standing returns what a Hello says of the worker's place in the job.
	standing func() (last control.Start, fullRoster bool)
	// ahead is called if the job is still being planned, which it is until planning ends.
	ahead func(planning context.Context, _ *control.Ahead)

	// reconnected, if not nil, is called when messages may have been lost with a connection.
	reconnected func()

	// inbox has what coordinators send, in order.
	inbox   chan control.Down
	readers sync.WaitGroup

	mu   sync.Mutex
	conn *controlConn
	// outcome is the checkpoint or failure of the worker's last attempt. It is sent
	// again on every new connection, since it may have been lost with the old one.
	outcome     *control.Up
	revocations control.Revocations
	// seals are those of the last attempt that has had any. They too are sent on every connection.
	seals []control.Up
}

// connect finds a coordinator, and returns its welcome. It returns nil if the worker is
// to wait as a spare, or if a message arrives on the existing connection first.
func (c *coordinatorClient) connect(ctx context.Context) (*control.Welcome, error) {
	for {
		if welcome, err := c.search(ctx); !errors.Is(err, errPlanned) {
			return welcome, err
		}
	}
}

func (c *coordinatorClient) search(ctx context.Context) (*control.Welcome, error) {
	conn, down, err := c.awaitAnswer(ctx)
	switch {
	case conn == nil:
		return nil, err
	case down.Ahead != nil:
		return nil, c.awaitPlan(ctx, conn, down.Ahead)
	case down.Welcome == nil && !down.Wait:
		socket.Reset(conn.tcp)
		return nil, dismissed(down)
	}
	c.epoch, c.arrived = down.Epoch, cmp.Or(c.arrived, time.Now())
	c.remember(down.Revocations)
	c.use(ctx, conn)
	return down.Welcome, nil
}

// awaitAnswer dials until a coordinator that is in charge answers a hello. It returns no connection and no error if the existing one is heard first.
func (c *coordinatorClient) awaitAnswer(ctx context.Context) (*controlConn, control.Down, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	d := newDialers(c)
	defer d.Wait()
	defer giveUp(nil)
	d.start(ctx, giveUp)
	for began, polls := time.Now(), time.Tick(pollInterval); ; {
		select {
		case <-ctx.Done():
			return nil, control.Down{}, context.Cause(ctx)
		case a := <-d.answers:
			return a.conn, a.down, nil
		case <-polls:
		}
		switch heard, _ := c.current().state(); {
		case d.hellos.expectAnswer(): // Its coordinator drops the existing connection, and a long answer may outlast the search.
		case heard:
			return nil, control.Down{}, nil
		case time.Since(began) > orphanedAfter:
			return nil, control.Down{}, errOrphaned
		}
	}
}

// awaitPlan returns errPlanned when the coordinator hangs up or the way to it is lost, and errOrphaned if it falls silent.
func (c *coordinatorClient) awaitPlan(ctx context.Context, conn *controlConn, ahead *control.Ahead) error {
	var reading sync.WaitGroup
	defer reading.Wait()
	defer socket.Reset(conn.tcp)
	planning, end := context.WithCancelCause(ctx)
	defer end(nil)
	c.ahead(planning, ahead)
	reading.Go(func() {
		_, _ = io.Copy(io.Discard, conn.tls) // The rest only says that the coordinator is alive.
		end(errPlanned)
	})
	for polls := time.Tick(pollInterval); ; {
		select {
		case <-planning.Done():
			return context.Cause(planning)
		case <-polls:
		}
		if data, unanswered, _ := conn.silence(); data > orphanedAfter {
			end(errOrphaned)
		} else if unanswered >= redialAfter {
			end(errPlanned)
		}
	}
}

// awaitRank waits as a spare. Its ticket is spent, so it cannot connect again.
func (c *coordinatorClient) awaitRank(ctx context.Context) (*control.Welcome, error) {
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-c.current().broken:
			return nil, errNotNeeded
		case <-time.After(pollInterval):
			if data, _, err := c.current().silence(); err != nil || data > spareTimeout {
				return nil, errNotNeeded
			}
		case down := <-c.inbox:
			if down.Welcome != nil {
				return down.Welcome, nil
			}
			if down.Dismiss != "" {
				return nil, dismissed(down)
			}
		}
	}
}

func (c *coordinatorClient) sendHello(ctx context.Context, conn *controlConn) (down control.Down, err error) {
	defer context.AfterFunc(ctx, func() { socket.Reset(conn.tcp) })()
	c.mu.Lock()
	hello := control.Hello{Ticket: c.invocation.Ticket, Version: wire.Version, Build: c.build, Memory: functionMemory(), Revocations: c.revocations.List()}
	c.mu.Unlock()
	if !c.arrived.IsZero() {
		hello.Age = time.Since(c.arrived)
		last, fullRoster := c.standing()
		hello.Attempt, hello.Opener, hello.FullRoster = last.Attempt, last.Opener, fullRoster
	}
	if !c.deadline.IsZero() {
		hello.Lifetime = time.Until(c.deadline)
	}
	if err := wire.WriteMessage(conn.tls, hello); err != nil {
		return down, err
	}
	defer conn.showLife()() // Nothing else would find out that the answer has no way back.
	err = wire.ReadMessage(conn.tls, control.MaxMessage, &down)
	return down, err
}

// use makes conn the current connection.
func (c *coordinatorClient) use(ctx context.Context, conn *controlConn) {
	_ = conn.tcp.SetKeepAlive(false) // Heartbeats test the path from now on.
	c.mu.Lock()
	old, outcome := c.conn, c.outcome
	c.conn = conn
	c.mu.Unlock()
	if old != nil {
		socket.Reset(old.tcp)
		<-old.broken
	}
	c.readers.Go(func() {
		defer close(conn.broken)
		for {
			down, err := conn.receive()
			if err != nil {
				return
			}
			c.remember(down.Revocations)
			select {
			case c.inbox <- down:
			case <-ctx.Done():
				return
			}
		}
	})
	if c.sendSeals(conn); outcome != nil {
		c.send(*outcome)
	}
	if c.reconnected != nil {
		c.reconnected()
	}
}

func (c *coordinatorClient) remember(news []control.Revocation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revocations.Add(news)
}

func (c *coordinatorClient) current() *controlConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.conn
}

// stayConnected reconnects whenever the coordinator falls silent, until ctx ends or
// no coordinator takes the worker back.
func (c *coordinatorClient) stayConnected(ctx context.Context) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if heard, _ := c.current().state(); !heard {
			if _, err := c.connect(ctx); err != nil {
				return err
			}
		}
	}
}

// send sends a message that may be lost. One that is too large to send fails the job.
func (c *coordinatorClient) send(up control.Up) {
	conn := c.current()
	if up.Done != nil {
		c.sendSeals(conn)
	}
	c.sendOn(conn, up)
}

func (c *coordinatorClient) sendOn(conn *controlConn, up control.Up) {
	switch err := control.Write(conn.tls, up); {
	case errors.Is(err, control.ErrTooLarge):
		reason := fmt.Sprintf("rank %d's checkpoint with its report, or a seal with its note, is %v: report less, and save the rest as state", c.invocation.Rank, err)
		c.sendOutcome(control.Up{Attempt: up.Attempt, Failure: &control.Failure{Recovery: control.Fail, Reason: reason}})
	case err != nil:
		socket.Reset(conn.tcp)
	}
}

// sendOutcome sends a message, and sends it again on every new connection.
func (c *coordinatorClient) sendOutcome(up control.Up) {
	c.mu.Lock()
	c.outcome = &up
	c.mu.Unlock()
	c.send(up)
}

// sendSeal gives a seal its Number, and sends it.
func (c *coordinatorClient) sendSeal(attempt wire.Attempt, s *control.Seal) {
	c.mu.Lock()
	if len(c.seals) > 0 && c.seals[0].Attempt != attempt {
		c.seals = nil
	}
	s.Number = len(c.seals)
	c.seals = append(c.seals, control.Up{Attempt: attempt, Seal: s})
	c.mu.Unlock()
	c.sendSeals(c.current())
}

// sendSeals sends, in order, those that a connection has not had.
func (c *coordinatorClient) sendSeals(conn *controlConn) {
	conn.sealing.Lock()
	defer conn.sealing.Unlock()
	c.mu.Lock()
	seals := c.seals
	c.mu.Unlock()
	if len(seals) > 0 && seals[0].Attempt != conn.sealed {
		conn.sealed, conn.seals = seals[0].Attempt, 0
	}
	for ; conn.seals < len(seals); conn.seals++ {
		c.sendOn(conn, seals[conn.seals])
	}
}

// close tells the coordinator that the worker has ended.
func (c *coordinatorClient) close() {
	if c.conn != nil {
		_ = c.conn.tls.Close()
	}
	c.readers.Wait()
}
