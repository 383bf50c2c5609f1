package mesh

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/punch"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/proto/wire"
)

// dialer gets direct links. For each neighbour without one it carries out the plan
// that package punch gives, until one socket's handshake has succeeded.
type dialer struct {
	*clock
	roster        *roster
	routes        *routeTable
	schedule      *schedule
	links         *transport
	port          *port
	rendezvous    *rendezvous.Client
	requireDirect bool

	efforts []effort // by peer.index
	sprays  int      // under way
	pacer   *pacer
	helpers *helperSet
	gate    *shortcutGate
}

// effort is the state of dialling one peer, at its current address.
type effort struct {
	candidates []*link // sockets that may become the link
	open       punch.SimultaneousOpen
	failures   int
	dialAt     moment
	ifRoutedAt moment // no dialling before this while there is another route
	// A shortcut has been tried for so many seconds, and for one more at countAt.
	seconds int
	countAt moment

	stalled bool   // its last link ended in silence, which the peer may not have noticed
	callAt  moment // when to tell it so again
	staleAt moment // from when a gateway's stale entry is the likely obstacle; zero if it is not

	sprayUntil moment // zero unless this end is spraying
	guessUntil moment // the end of the spray that the peer has called about
	opened     int    // sockets, for this spray or for all guesses
	guessLimit int    // of opened
}

// connection returns a candidate whose TCP connection is up, if there is one.
func (e *effort) connection() *link {
	for _, l := range e.candidates {
		if l.state != connecting {
			return l
		}
	}
	return nil
}

// suspectStaleEntry notes that the gateways may remember an old connection, which
// is likely if there is still no link at t.
func (e *effort) suspectStaleEntry(t moment) {
	if e.staleAt == 0 {
		e.staleAt = t
	}
}

func newDialer(c *clock, r *roster, routes *routeTable, s *schedule, links *transport, port *port, client *rendezvous.Client, requireDirect bool) *dialer {
	d := &dialer{
		clock: c, roster: r, routes: routes, schedule: s, links: links, port: port, rendezvous: client, requireDirect: requireDirect,
		efforts: make([]effort, len(r.all)), pacer: newPacer(c, links, s),
	}
	d.helpers = &helperSet{
		clock: c, roster: r, routes: routes, schedule: s, efforts: d.efforts, chosen: make([]bool, len(r.all)),
		timer: newTimer(func() { d.helpers.choose(requireDirect) }),
	}
	return d
}

func (d *dialer) effort(p *peer) *effort { return &d.efforts[p.index] }

// Queries.

// connection returns the socket to p whose handshake is awaited, if there is one.
func (d *dialer) connection(p *peer) *link { return d.effort(p).connection() }

func (d *dialer) hasFailed(p *peer) bool { return d.effort(p).failures > 0 }

func (d *dialer) hasStalled(p *peer) bool { return d.effort(p).stalled }

// isBusy reports whether missing links are probably just late: others are coming up
// in numbers, or this rank's first helpers are being punched, and the first of them
// to connect must not get the load of them all.
func (d *dialer) isBusy() bool {
	missing := d.routes.Missing()
	progressing := missing >= fewPending && d.now < d.routes.progressAt+checkInterval
	firstHelpers := d.helpers.isUnsettled() && (!d.routes.wasComplete || missing == len(d.roster.neighbours))
	return d.links.pending >= fewPending || progressing || firstHelpers
}

// Events.

// begin starts on a peer whose address has just become known.
func (d *dialer) begin(p *peer) {
	d.effort(p).dialAt = d.now + d.roster.plan(p).Lag
	d.schedule.wake(p)
}

// restart forgets what was tried before either end's address changed.
func (d *dialer) restart(p *peer) {
	stalled := d.hasStalled(p)
	d.forget(p)
	d.effort(p).stalled = stalled
	d.begin(p)
}

func (d *dialer) forget(p *peer) {
	d.dropCandidates(p, nil)
	d.helpers.forget(p)
	*d.effort(p) = effort{}
}

// called acts on the rendezvous's message that p has no link to this rank and wants one.
func (d *dialer) called(p *peer) {
	e := d.effort(p)
	e.dialAt = min(e.dialAt, d.now)
	if d.roster.plan(p).Method == punch.Guess {
		e.guessUntil, e.guessLimit = d.now+sprayTime, e.opened+punch.MaxGuesses
		e.dialAt = d.now + punch.Sprayed*dialInterval // once its sockets are open
	}
	d.schedule.wake(p)
}

// succeeded ends the effort for p, whose link is l.
func (d *dialer) succeeded(p *peer, l *link) {
	d.dropCandidates(p, l)
	e := d.effort(p)
	e.failures, e.staleAt = 0, 0
}

// linkBroke takes the effort for p up again.
func (d *dialer) linkBroke(p *peer, cause heal.Cause, redial heal.Redial) {
	e := d.effort(p)
	e.stalled, e.open = cause.Silent(), punch.SimultaneousOpen{}
	e.dialAt, e.callAt = redial.At, redial.At
	if e.stalled {
		e.ifRoutedAt = redial.IfRoutedAt
		e.suspectStaleEntry(redial.IfRoutedAt + heal.StaleAfter)
	}
	d.helpers.reconsider()
}

// dialEnded takes a socket, to a peer or to a relay, that has connected or failed to.
func (d *dialer) dialEnded(l *link) {
	err, p := l.socket.Err(), l.peer
	if p != nil && errors.Is(err, syscall.ECONNREFUSED) && d.roster.plan(p).Method == punch.Simultaneous {
		e, crowded := d.effort(p), d.links.pending >= 4*fewPending
		e.dialAt = d.now + e.open.Refused(l.client, l.info(d.now).Resent > 0, crowded)
		err = errUnneeded
	}
	if err != nil {
		d.links.close(l, err)
		return
	}
	d.links.finishDial(l)
	if !l.client {
		return
	}
	d.pacer.queueHandshake(l)
	if p != nil {
		// The client picks which of the candidates becomes the link.
		d.dropCandidates(p, l)
		d.effort(p).candidates = []*link{l}
	}
}

// candidateClosed takes a socket that ended before it became a link.
func (d *dialer) candidateClosed(l *link, why error) {
	e := d.effort(l.peer)
	e.candidates = slices.DeleteFunc(e.candidates, func(c *link) bool { return c == l })
	d.failed(l.peer, why)
}

// Steps towards a link.

// advance takes the steps that are due for a peer with no direct link.
func (d *dialer) advance(p *peer) {
	e := d.effort(p)
	// A sprayed socket that is hit may be one of several, or hit by somebody else.
	if l := e.connection(); l != nil && (e.sprayUntil == 0 || l.state == handshaking) {
		if !d.schedule.postpone(p, l.since+handshakeTimeout) {
			d.links.close(l, errStalled)
		}
		return
	}
	if d.routes.Has(p.Rank) && d.schedule.postpone(p, e.ifRoutedAt) {
		return
	}
	switch plan := d.roster.plan(p); plan.Method {
	case punch.Connect, punch.Simultaneous:
		d.remind(p)
		d.connect(p, plan)
		if e.staleAt != 0 && plan.Method == punch.Simultaneous {
			d.considerMoving(p)
		}
	case punch.Spray:
		d.spray(p, plan)
	case punch.Guess:
		d.remind(p)
		d.guess(p, plan)
	case punch.Accept:
		d.remind(p)
	case punch.Impossible:
	}
}

// remind tells p now and then, through the rendezvous, that its link is broken.
func (d *dialer) remind(p *peer) {
	if e := d.effort(p); e.stalled && !d.schedule.postpone(p, e.callAt) {
		d.rendezvous.Call(p.Rank)
		e.callAt = d.now + callInterval*time.Duration(max(d.blockedPeers()/callsAtOnce, 1))
		d.schedule.wakeAt(p, e.callAt)
	}
}

// connect keeps one socket dialling p.
func (d *dialer) connect(p *peer, plan punch.Plan) {
	e := d.effort(p)
	var old *link
	if len(e.candidates) > 0 {
		old = e.candidates[0]
	}
	if old != nil && d.keepWaiting(old) {
		return
	}
	if d.schedule.postpone(p, e.dialAt) || !d.pacer.reserveDial(p) {
		return
	}
	if old != nil && !d.expire(old) {
		return
	}
	err := d.dial(p, d.port.current.number, plan.Target, e.open.TTL(), plan.Client)
	if err != nil && !d.claimAccepted(p, plan) {
		d.failed(p, err)
	}
	d.schedule.wakeAt(p, d.now+synResendTime)
}

// keepWaiting gives an unanswered socket more time, unless a new one would do better,
// and reports whether it did. A new one seldom does: if the peer's SYN comes between
// the two, the gateways remember sequence numbers that neither end has, and drop every
// try for minutes. For the same reason the two ends time out at different times.
func (d *dialer) keepWaiting(l *link) bool {
	if d.schedule.postpone(l.peer, l.since+synResendTime) {
		return true
	}
	if l.info(d.now).HalfOpen {
		// A SYN has crossed a reset, and the socket is answering a connection that is gone.
		d.effort(l.peer).suspectStaleEntry(d.now)
		return false
	}
	timeout := dialTimeout
	if !l.client {
		timeout += callInterval
	}
	return d.schedule.postpone(l.peer, l.since+timeout)
}

// claimAccepted covers a gateway that lets the peer's SYN in before ours has
// gone out: the connection that we meant to make has come to the listener.
func (d *dialer) claimAccepted(p *peer, plan punch.Plan) bool {
	l := d.port.acceptedFrom(plan.Target)
	// The address may be another worker's by now. A handshake that has yet to name
	// anybody will refuse that one, but one that has is past the check.
	if l == nil || l.claimed != (wire.Peer{}) && l.claimed != p.Peer {
		return false
	}
	d.addCandidate(p, l, plan.Client && l.state == connected)
	if l.client {
		d.pacer.queueHandshake(l)
	}
	return true
}

// considerMoving moves to another port, if a stale entry seems to block p and
// package heal finds a move worth its cost.
func (d *dialer) considerMoving(p *peer) {
	staleAt := d.effort(p).staleAt
	if d.port.isMoving() || d.schedule.postpone(p, staleAt) {
		return
	}
	urgent := d.requireDirect || heal.MoveIsUrgent(d.routes.Missing(), len(d.roster.neighbours))
	if !urgent && (d.schedule.postpone(p, staleAt+heal.MoveDelay) || !heal.WorthMoving(d.blockedPeers(), len(d.roster.neighbours))) {
		return
	}
	if d.isBusy() || d.port.beginMove() != nil {
		d.schedule.wakeAt(p, d.now+heal.StaleAfter)
		return
	}
	d.rendezvous.Move(d.port.next.number)
}

func (d *dialer) blockedPeers() int {
	n := 0
	for i := range d.roster.neighbours {
		if d.efforts[i].staleAt != 0 {
			n++
		}
	}
	return n
}

// spray is the symmetric end's part. It holds sockets open towards p, each with
// an external port of its own, and asks p to guess one.
func (d *dialer) spray(p *peer, plan punch.Plan) {
	e := d.effort(p)
	if e.sprayUntil == 0 {
		// One that is over the limit needs no timer: the end of a spray wakes it.
		if !d.helpers.isChosen(p) || d.schedule.postpone(p, e.dialAt) || d.sprays >= maxSprays {
			return
		}
		d.sprays++
		e.sprayUntil = d.now + sprayTime
		d.rendezvous.Call(p.Rank)
	}
	if !d.schedule.postpone(p, e.sprayUntil) {
		d.dropCandidates(p, nil)
		e.dialAt = d.now + heal.Backoff(sprayTime/8, e.failures)
		e.failures++
		return
	}
	ttl := 0
	if p.address.NAT.Resets {
		ttl = punch.ShortTTL
	}
	// A socket that is refused is replaced, but no more than once a second.
	elapsed := d.now - (e.sprayUntil - sprayTime)
	allowed := punch.Sprayed * (1 + int(elapsed.Seconds()))
	for len(e.candidates) < punch.Sprayed && e.opened < allowed && d.pacer.reserveDial(p) {
		e.opened++
		_ = d.dial(p, 0, plan.Target, ttl, plan.Client) // one socket fewer only lowers the odds
	}
}

// guess is the cone's part. It tries ports on p's gateway, a batch at a time. The
// address is the roster's, which the rendezvous saw for itself.
func (d *dialer) guess(p *peer, plan punch.Plan) {
	e, timeout, atOnce := d.effort(p), guessTimeout, guessesAtOnce
	if e.opened >= quickGuesses {
		const forOthers = 128 // descriptors, which the store needs too
		timeout, atOnce = patientGuess*timeout, max(atOnce, min(patientGuess/2*atOnce, len(e.candidates)+d.links.spareSockets()-forOthers))
	}
	for len(e.candidates) > 0 && !d.schedule.postpone(p, e.candidates[0].since+timeout) {
		if !d.expire(e.candidates[0]) {
			return
		}
	}
	if d.now >= e.guessUntil || d.schedule.postpone(p, e.dialAt) {
		return
	}
	for len(e.candidates) < atOnce && e.opened < e.guessLimit && d.pacer.reserveDial(p) {
		// A port that cannot be dialled already has a link.
		_ = d.dial(p, d.port.current.number, punch.Guessed(plan.Target, e.opened), 0, plan.Client)
		e.opened++
	}
	d.schedule.wakeAt(p, d.now+timeout)
}

func (d *dialer) dial(p *peer, port uint16, to netip.AddrPort, ttl int, client bool) error {
	l, err := d.links.dial(port, to, ttl)
	if err == nil {
		d.addCandidate(p, l, client)
	}
	return err
}

func (d *dialer) addCandidate(p *peer, l *link, client bool) {
	l.peer, l.client = p, client
	e := d.effort(p)
	e.candidates = append(e.candidates, l)
}

// expire closes a candidate, unless it has connected and the loop has yet to hear,
// and reports whether it did.
func (d *dialer) expire(l *link) bool {
	if l.info(d.now).Connected {
		d.dialEnded(l)
		d.schedule.wake(l.peer)
		return false
	}
	d.links.close(l, errUnneeded)
	return true
}

// failed backs off after a dial or a handshake that came to nothing. Most sprayed and
// guessing sockets are expected to fail.
func (d *dialer) failed(p *peer, why error) {
	e, method := d.effort(p), d.roster.plan(p).Method
	if !errors.Is(why, errUnneeded) && method != punch.Spray && method != punch.Guess {
		e.dialAt = d.now + heal.Backoff(heal.FirstBackoff, e.failures)
		e.failures++
	}
	if causeOf(why).Silent() {
		e.stalled = true
		e.suspectStaleEntry(d.now + heal.StaleAfter)
	}
	d.schedule.wake(p)
}

// dropCandidates empties p's candidates, closes all of them but except, and ends any spray.
func (d *dialer) dropCandidates(p *peer, except *link) {
	e := d.effort(p)
	for _, l := range e.candidates {
		if l != except {
			d.links.discard(l)
		}
	}
	e.candidates = nil
	if e.sprayUntil != 0 {
		d.sprays--
		e.sprayUntil, e.opened = 0, 0
		d.helpers.reconsider()
	}
}
