package machine

import (
	"cmp"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/spent"
)

// meter holds figures for the report that the log does not keep.
type meter struct {
	invocations                  int
	spareTime                    time.Duration // of the spares and other workers that have ended without a rank
	admitted, registered, meshed lastReached
	// waits is how much of spareTime each worker, known by its key, has spent waiting for the log.
	waits map[string]time.Duration
	// ended and living are the job's usage at the takeover. What an adopted worker has used is taken out of
	// living, since its heartbeats count from its start. The rest is that of workers who have not come back.
	ended, living report.Usage
	lengths       spent.Lengths
	timeline      report.Timeline
}

// lastReached has the time at which each rank first reached some point, and the last of them.
type lastReached struct {
	reached map[wire.Rank]time.Duration
	at      time.Duration
}

func (s *lastReached) reach(r wire.Rank, now time.Duration) {
	if s.reached == nil {
		s.reached = map[wire.Rank]time.Duration{}
	}
	if _, ok := s.reached[r]; !ok {
		s.reached[r], s.at = now, now
	}
}

func (m *Machine) onHeartbeat(r wire.Rank, attempt wire.Attempt, heartbeat *control.Heartbeat) {
	s := &m.ranks[r]
	m.detector.Routes(r, heartbeat.Registered, heartbeat.Routes)
	moved := heartbeat.Routes.Arrived + heartbeat.StoreBytes + heartbeat.Usage.StoreBytesRead + heartbeat.Usage.StoreBytesWritten
	m.detector.Delivered(r, moved, heartbeat.Routes.Wasted)
	s.noteTraffic(moved)
	if heartbeat.Brief {
		heartbeat.Usage, heartbeat.Sandbox = s.heartbeat.Usage, s.sandbox
	} else if s.uncounted {
		s.uncounted, m.meter.living = false, m.meter.living.Beyond(m.charged(heartbeat.Usage))
	}
	m.onContact(s, heartbeat)
	s.heartbeat, s.heartbeatAttempt = *heartbeat, attempt
	m.meter.lengths.Add(heartbeat.Lengths)
	m.meter.timeline.Note(m.log.Wall(m.now), m.Usage)
	s.hadRoutes = s.hadRoutes || heartbeat.Meshed || heartbeat.Registered && heartbeat.Routes.Missing == 0
	if attempt == m.log.Attempt {
		m.onMilestone(r, heartbeat.Milestone)
		m.onPost(r, heartbeat.Post)
		m.dealIfDue()
	}
	if heartbeat.Registered {
		s.sandbox = heartbeat.Sandbox
		m.meter.registered.reach(r, m.now)
	}
	if heartbeat.Meshed {
		m.meter.meshed.reach(r, m.now)
	}
}

// Progress returns where the job stands.
func (m *Machine) Progress() report.Progress {
	plan := m.log.Plan
	p := report.Progress{
		Round: m.log.Attempt.Round, Label: plan.Label, Workers: len(m.ranks), Present: len(m.conns), Throttled: m.throttled(), Enough: m.hasEnough(),
		Finished: m.attempt.finished, Rows: plan.Done, Total: plan.Total, Committed: m.log.Committed(), Used: m.Usage(), StoreFailure: m.storeFailure(),
		Clock: m.now - m.pauses.since(m.log.Advanced),
	}
	// A round that is overdue has proved the estimate wrong.
	if open := m.now - m.opened; m.phase == running && open < plan.Takes*3/2 {
		p.SecondsLeft = max(plan.Left-min(open, plan.Takes), 0).Seconds()
	}
	for r := range m.ranks {
		if m.ranks[r].heartbeatAttempt == m.log.Attempt {
			p.Rows += m.ranks[r].heartbeat.Rows
		}
	}
	var counts report.Report
	for _, e := range m.log.Entries {
		joblog.AddIncidents(&counts, e.Incidents)
	}
	joblog.AddIncidents(&counts, m.incidents)
	p.Replacements = counts.Replacements
	return p
}

// Report returns the job's report, except for its status.
func (m *Machine) Report() *report.Report {
	r := m.log.Report()
	joblog.AddIncidents(r, m.incidents)
	r.TransferPrice = m.config.TransferPrice
	r.Spares, r.Memory, r.Topology, r.Exchange = m.config.Spares, m.config.Memory, string(m.config.Topology), string(m.config.Exchange)
	r.WallSeconds, r.LaunchSeconds, r.Usage = m.log.Wall(m.now).Seconds(), max(m.gatheredAt-m.began, 0).Seconds(), m.Usage()
	r.MeshSeconds = max(m.meter.meshed.at-m.meter.registered.at, 0).Seconds()
	for i := range m.ranks {
		r.Ranks[i].Sandbox, r.Ranks[i].Usage = m.ranks[i].sandbox, m.rankUsage(i)
		r.Ranks[i].Admitted = m.whenReached(&m.meter.admitted, i)
		r.Ranks[i].Registered, r.Ranks[i].Meshed = m.whenReached(&m.meter.registered, i), m.whenReached(&m.meter.meshed, i)
	}
	r.Requests, r.Timeline = m.meter.lengths.Summaries(), m.meter.timeline.Moments
	return r
}

// whenReached returns the job's seconds by then, or zero if the rank has not reached it.
func (m *Machine) whenReached(point *lastReached, rank int) float64 {
	if at, ok := point.reached[wire.Rank(rank)]; ok {
		return m.log.Wall(at).Seconds()
	}
	return 0
}

// Usage returns what the whole job has used, also under earlier coordinators.
func (m *Machine) Usage() report.Usage {
	u := report.Usage{Invocations: m.meter.invocations, WorkerSeconds: m.meter.spareTime.Seconds()}
	for _, spare := range m.spares.waiting {
		u.WorkerSeconds += (m.now - spare.arrivedAt).Seconds()
	}
	for _, w := range m.waiting {
		u.WorkerSeconds += m.waited(w).Seconds()
	}
	for i := range m.ranks {
		u.Add(m.rankUsage(i))
	}
	u = m.charged(u)
	u.Add(m.meter.ended)
	u.Add(m.meter.living)
	return u
}

// waited returns the time that is paid for. A worker may reach its deadline without its connection showing it.
func (m *Machine) waited(w waitingHello) time.Duration {
	return min(m.now-w.since, cmp.Or(w.hello.Lifetime, m.config.Lifetime))
}

// chargeWait counts a wait that has ended without a rank.
func (m *Machine) chargeWait(w waitingHello) {
	m.meter.spareTime += m.waited(w)
	m.meter.waits[string(w.caller.Key)] += m.waited(w)
}

// refundWaits takes that back for a worker that has called again and got a rank, since its heartbeats count from its start.
func (m *Machine) refundWaits(key []byte) {
	m.meter.spareTime -= m.meter.waits[string(key)]
	delete(m.meter.waits, string(key))
}

// livingUsage returns the part of usage that a later coordinator may be told again by the workers.
func (m *Machine) livingUsage() (u report.Usage) {
	allCounted := m.gathered
	for i := range m.ranks {
		u.Add(m.ranks[i].heartbeat.Usage)
		allCounted = allCounted && !m.ranks[i].uncounted
	}
	if u = m.charged(u); !allCounted {
		u.Add(m.meter.living)
	}
	return u
}

// charged returns u with the memory that its workers' time is charged for.
func (m *Machine) charged(u report.Usage) report.Usage {
	u.GBSeconds = report.GBSeconds(u.WorkerSeconds, m.config.Memory)
	return u
}

func (m *Machine) rankUsage(i int) report.Usage {
	u := m.ranks[i].pastUsage
	u.Add(m.ranks[i].heartbeat.Usage)
	return u
}
