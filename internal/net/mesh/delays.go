package mesh

import (
	"slices"
	"time"

	"lockstep/internal/proto/wire"
)

// A corner is slow if it takes slowMargin longer to answer a ping than it may hold the answer back, and than slowFactor times what most
// corners take. It must be found before askers lose patience, since they would blame every rank behind it.
// None is slow if many are, as when this worker's own link is full or the machines are short of cores.
// It then stays so for slowTime after its answer, since a slow link is quick again as soon as nobody uses it.
const (
	slowMargin = 100 * time.Millisecond
	slowFactor = 3
	slowTime   = 10 * time.Second
	// Most are all but one in slowOneIn. Of few corners they are all but fewSlow, and at least half.
	slowOneIn, fewSlow = 8, 3
)

// pingGap, times its neighbours, is the least time between a rank's pings to one corner, since an answer may cost a write.
// Among 1,000 ranks that is about once in a wave of the main job.
const pingGap = 8 * time.Millisecond

// delayMeter finds the corners of the grid that hold frames up: those with a slow link, and those that are
// frozen or dead. A ping follows some of the frames that a corner is to forward, and the corner's loop answers it.
type delayMeter struct {
	*clock
	links   *transport
	changed func()
	timer   *timer
	corners []delay // by peer.index
	margin  time.Duration
}

// delay is what is known of one corner.
type delay struct {
	awaited   *link // on which the last ping went, until it is answered
	used      bool  // by a call, since measure
	pingedAt  moment
	took      time.Duration // the last ping, so far
	slowUntil moment
	slow      bool
}

func newDelayMeter(c *clock, r *roster, links *transport, changed func()) *delayMeter {
	m := &delayMeter{clock: c, links: links, changed: changed, corners: make([]delay, len(r.neighbours))}
	m.timer, m.margin = newTimer(m.judge), slowMargin+callWaitPerColumn*time.Duration(r.Columns)
	return m
}

func (m *delayMeter) isSlow(p *peer) bool { return m.corners[p.index].slow }

// forget gives a rank's new worker a fresh start.
func (m *delayMeter) forget(p *peer) { m.corners[p.index] = delay{slow: m.isSlow(p)} }

// use notes that the corner at the other end of l is to forward a call's frame.
func (m *delayMeter) use(l *link) { m.corners[l.peer.index].used = true }

// measure pings that corner if it has been used, unless it was pinged just now.
func (m *delayMeter) measure(l *link) {
	d, gap := &m.corners[l.peer.index], max(slowMargin, pingGap*time.Duration(len(m.corners)))
	if d.used && d.awaited == nil && (d.pingedAt == 0 || m.now >= d.pingedAt+gap) {
		d.awaited, d.pingedAt = l, m.now
		m.links.sendControl(l, wire.Frame{Kind: wire.Ping, Flags: wire.AckRequest})
		m.timer.setBy(m.now + m.margin)
	}
	d.used = false
}

func (m *delayMeter) onAnswer(l *link) {
	if d := &m.corners[l.peer.index]; d.awaited == l {
		d.awaited, d.took = nil, m.now-d.pingedAt
	}
}

func (m *delayMeter) judge() {
	var times []time.Duration
	for i := range m.corners {
		d := &m.corners[i]
		if d.awaited != nil && d.awaited.state == closed {
			d.awaited = nil
		} else if d.awaited != nil {
			d.took = max(d.took, m.now-d.pingedAt)
		}
		if d.pingedAt != 0 {
			times = append(times, d.took)
		}
	}
	slices.Sort(times)
	changed, most := false, max((len(times)-1)/2, len(times)-1-max(len(times)/slowOneIn, fewSlow))
	for i := range m.corners {
		d := &m.corners[i]
		if d.awaited != nil && m.now-d.pingedAt >= m.margin+slowFactor*times[most] {
			d.slowUntil = m.now + slowTime
		}
		slow := m.now < d.slowUntil
		changed, d.slow = changed || slow != d.slow, slow
		if slow || d.awaited != nil {
			m.timer.setBy(m.now + m.margin/2)
		}
	}
	if changed {
		m.changed()
	}
}
