package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const (
	standbyInterval = 500 * time.Millisecond
	leaderTimeout   = 3 * time.Second
)

// ErrOver is what Standby returns when a job has ended without it, or has
// left its location.
var ErrOver = errors.New("the job has ended")

var errOtherSecret = errors.New("the job's coordinator has another secret than this standby: give it the job's " + identity.SecretVariable)

// Standby waits for a job's coordinator to stop answering, and returns the
// configuration with which to take over. If job is zero, it first waits for a
// job to appear at url. It stands by for that one job, and never for a later one.
func Standby(ctx context.Context, url string, job wire.Job, authority *identity.Authority) (Config, error) {
	url = store.Absolute(url)
	out, err := store.Open(ctx, url)
	if err != nil {
		return Config{}, err
	}
	credential, err := authority.Issue(identity.Name{Role: identity.Coordinator})
	if err != nil {
		return Config{}, err
	}
	leader := leaderWatch{config: credential.TLS(identity.Only(identity.Coordinator))}
	defer leader.keep(0)

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	endWatch := func() {}
	defer func() { endWatch() }()

	log := joblog.History{Job: job}
	var config Config // of the takeover in this epoch
	var epoch wire.Epoch
	var start runStart
	var rewound []string         // runs whose workers may know of entries that the log no longer has
	var heard, existed time.Time // when the leader last answered, and when there was last a sign of the job
	var grown time.Time          // when the log's last entry was first seen
	for seen := time.Now(); ; {
		select {
		case <-ctx.Done():
			return Config{}, context.Cause(ctx)
		case <-time.After(standbyInterval):
		}
		owner, err := location.ReadOwner(ctx, out)
		// A mount that is away looks like an emptied location. The leader ends its job if it is that.
		isGone := errors.Is(err, store.ErrNotFound)
		if !isGone || log.Leader != nil && leader.call(ctx, &log) == nil {
			existed = time.Now()
		}
		switch {
		case isGone && time.Since(existed) < leaderTimeout:
			seen = time.Now()
			continue
		case log.Job != 0 && (isGone || err == nil && owner.Job != log.Job):
			if owner = location.Reclaim(ctx, out, log.Job); owner == nil {
				abandon(ctx, out, log.Job)
				return Config{}, ErrOver
			}
		case err != nil:
			// A store that cannot be read now could not be taken over either.
			seen = time.Now()
			continue
		}
		log.Job = owner.Job
		var unanswered error
		if log.Leader != nil {
			if unanswered = leader.call(ctx, &log); unanswered == nil {
				heard = time.Now()
			}
		}
		// With the right secret, this is some other process that has got a dead leader's port.
		if errors.Is(unanswered, identity.ErrOtherSecret) && !bytes.Equal(config.Root, authority.Root()) {
			return Config{}, errOtherSecret
		}
		next := log.Next()
		err = log.CatchUp(ctx, out)
		_, unusable := errors.AsType[joblog.UnusableError](err)
		if unusable && log.Leader == nil && time.Since(seen) >= leaderTimeout {
			return Config{}, err
		}
		if unusable || unanswered != nil {
			if restored := readIfRestored(ctx, out, &log); restored != nil {
				log, epoch, start, rewound = *restored, 0, runStart{}, append(rewound, config.Run)
				next, err = 0, nil
			}
		}
		if log.Next() != next {
			grown = time.Now()
		}
		if err == nil {
			start.see(&log, log.Next() != next)
		}
		if log.Epoch != epoch {
			config, epoch = Config{}, log.Epoch
			if err := json.Unmarshal(log.Leader.Config, &config); err != nil {
				return Config{}, err
			}
			endWatch()
			leader.relayed = config.relayedWays(authority, log.Job, "")
			endWatch = watchForStop(ctx, authority, stopped(log.Job, config), append(directWays(config.Coordinators...), leader.relayed...), stop)
		}
		if err != nil && !unusable || log.Next() != next || unanswered == nil && (log.Leader != nil || !unusable) {
			seen = time.Now()
		}
		if time.Since(seen) < leaderTimeout {
			continue
		}
		if leader.said(ending{Job: log.Job, Epoch: log.Epoch}) {
			return Config{}, ErrOver
		}
		switch r, err := owner.ReadReport(ctx); {
		case err == nil && r.Epoch == log.Epoch:
			return Config{}, ErrOver
		case errors.Is(err, store.ErrUnavailable), errors.Is(err, store.ErrSilent):
			continue
		}
		// The log of a copy names the original. Another name of the same place may be one that only this machine has.
		if store.Canonical(config.Out) != store.Canonical(url) {
			config.Out, config.Run, config.Command, config.Coordinators = url, rand.Text(), "", nil
		}
		if slices.Contains(rewound, config.Run) {
			config.Run = rand.Text()
		}
		config.Takeover, config.Job, config.Succeeds = true, log.Job, len(log.Entries)
		config.Began, config.Heard = start.began(config.Began), log.Clock()+max(heard.Sub(grown), 0)
		return config, context.Cause(ctx)
	}
}

// readIfRestored returns the log as it is now, if that no longer has the last entry that was read of it.
func readIfRestored(ctx context.Context, out store.Store, log *joblog.History) *joblog.History {
	if log.Leader == nil {
		return nil
	}
	last := log.Entries[len(log.Entries)-1]
	if now, err := joblog.Read(ctx, out, log.Job, last.Number); err == nil && now.At == last.At && now.Follows == last.Follows && reflect.DeepEqual(now.Takeover, last.Takeover) {
		return nil
	} else if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil
	}
	restored := &joblog.History{Job: log.Job}
	if restored.CatchUp(ctx, out) != nil || restored.Leader == nil {
		return nil
	}
	return restored
}

// ForStandbyAt returns what Standby has returned, for a standby with some address. If the workers do not look for
// a coordinator there, it begins a run of its own: its location may be a copy with the same name, on another server.
func (c Config) ForStandbyAt(address string) Config {
	if !slices.Contains(c.Coordinators, address) && !slices.ContainsFunc(c.Coordinators, func(dialled string) bool { return reaches(dialled, address) }) {
		c.Run = rand.Text()
	}
	return c
}

// reaches reports whether dialled is another spelling of an address, which may have no host.
func reaches(dialled, address string) bool {
	from, errFrom := net.ResolveTCPAddr("tcp", dialled)
	to, errTo := net.ResolveTCPAddr("tcp", address)
	return errFrom == nil && errTo == nil && from.Port == to.Port && (to.IP == nil || to.IP.IsUnspecified() || to.IP.Equal(from.IP))
}

// runStart is when a run began by a standby's own clock, which need not agree with the leader's.
type runStart struct {
	// latest is the latest that it can have been, given when the entries were seen.
	latest time.Time
	// earlier tells the runs of a job apart.
	earlier time.Duration
	// watched is set once an entry has appeared between two looks. Then latest is as good as exact.
	looked, watched bool
}

// see takes in a log that has just been read to its end.
func (s *runStart) see(log *joblog.History, grown bool) {
	latest := time.Now().Add(log.Earlier - log.Wall(log.Clock()))
	if grown && (s.latest.IsZero() || log.Earlier != s.earlier || latest.Before(s.latest)) {
		s.latest, s.earlier = latest, log.Earlier
	}
	s.looked, s.watched = true, s.watched || grown && s.looked
}

// began goes by the leader's clock only if the standby came too late to know better.
func (s *runStart) began(logged time.Time) time.Time {
	if !s.latest.IsZero() && (s.watched || logged.IsZero() || logged.After(s.latest)) {
		return s.latest
	}
	return logged
}

// leaderWatch is a standby's view of the coordinator in charge.
type leaderWatch struct {
	config  *tls.Config
	relayed []way
	// conns are its last two connections. The last may have come too late to be told anything.
	conns []net.Conn
}

// call tries every way to the leader at once. If none works, it returns the error of the direct one.
func (l *leaderWatch) call(ctx context.Context, log *joblog.History) error {
	ctx, reached := context.WithCancel(ctx)
	defer reached()
	ways := append(directWays(log.Leader.Address), l.relayed...)
	conns, errs := make([]net.Conn, len(ways)), make([]error, len(ways))
	var calling sync.WaitGroup
	for i, w := range ways {
		calling.Go(func() {
			if conns[i], errs[i] = l.callBy(ctx, w, log); errs[i] == nil {
				reached()
			}
		})
	}
	calling.Wait()
	first := slices.Index(errs, nil)
	if first < 0 {
		return errs[0]
	}
	for _, conn := range conns[first+1:] {
		if conn != nil {
			_ = conn.Close()
		}
	}
	l.keep(1)
	l.conns = append(l.conns, conns[first])
	return nil
}

func (l *leaderWatch) callBy(ctx context.Context, w way, log *joblog.History) (net.Conn, error) {
	conn, err := w.dial(ctx, l.config)
	if err != nil {
		return nil, err
	}
	// One that only tells of an ending names no job.
	if name, _ := identity.NameOf(conn.ConnectionState()); name.Job != 0 && (name.Job != log.Job || name.Peer != leaderOf(log)) {
		_ = conn.Close()
		return nil, errors.New("the coordinator of another job, or of a copy, has the address")
	}
	return conn, nil
}

// leaderOf is what the certificate of a log's leader says of it. A copy of the job has the same id, and may have the same epoch.
func leaderOf(log *joblog.History) wire.Peer {
	return wire.Peer{Incarnation: wire.Incarnation(xxh3.HashString(log.Leader.Nonce))}
}

// keep closes all but the last n connections.
func (l *leaderWatch) keep(n int) {
	for len(l.conns) > n {
		_ = l.conns[0].Close()
		l.conns = l.conns[1:]
	}
}

// said reports whether a coordinator that no longer answers has left word of an ending.
func (l *leaderWatch) said(want ending) bool {
	return slices.ContainsFunc(l.conns, func(conn net.Conn) bool {
		var got ending
		_ = conn.SetReadDeadline(time.Now().Add(machine.TickInterval)) // It came seconds ago, or not at all.
		return wire.ReadMessage(conn, control.MaxHello(0), &got) == nil && got == want
	})
}

// awaitLoop reports whether the loop takes a turn before ctx ends.
func (d *driver) awaitLoop(ctx context.Context) bool {
	turn, taken := context.WithCancel(ctx)
	d.post(ctx, taken)
	<-turn.Done()
	return ctx.Err() == nil
}

// holdStandby keeps a standby's connection until either end is done with it.
func (d *driver) holdStandby(ctx context.Context, conn net.Conn) {
	d.post(ctx, func() {
		d.standbys = append(d.standbys, conn)
		d.tellStandbys()
	})
	_, _ = conn.Read(make([]byte, 1))
	d.post(ctx, func() { d.standbys = slices.DeleteFunc(d.standbys, func(c net.Conn) bool { return c == conn }) })
}

// tellStandbys tells them if the job has ended without success. Nothing else is written to them, so it does not block.
func (d *driver) tellStandbys() {
	if d.result == nil || d.steppedDown() {
		return
	}
	for _, conn := range d.standbys {
		_ = wire.WriteMessage(conn, ending{Job: d.log.Job, Epoch: d.log.Epoch})
	}
	d.standbys = nil
}
