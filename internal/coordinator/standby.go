package coordinator

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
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

// Standby waits for a job's coordinator to stop answering, and returns the
// configuration with which to take over. If job is zero, it first waits for a
// job to appear at url. It stands by for that one job, and never for a later one.
func Standby(ctx context.Context, url string, job wire.Job, authority *identity.Authority) (Config, error) {
	out, err := store.Open(ctx, url)
	if err != nil {
		return Config{}, err
	}
	dialer := tls.Dialer{Config: (&identity.Credential{Root: authority.Root()}).TLS(identity.Only(identity.Coordinator))}
	answers := func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			_ = conn.Close()
		}
		return err == nil
	}

	log := joblog.History{Job: job}
	for seen := time.Now(); ; {
		select {
		case <-ctx.Done():
			return Config{}, ctx.Err()
		case <-time.After(standbyInterval):
		}
		owner, err := location.ReadOwner(ctx, out)
		switch {
		case log.Job != 0 && (errors.Is(err, store.ErrNotFound) || err == nil && owner.Job != log.Job):
			abandon(ctx, out, log.Job)
			return Config{}, ErrOver
		case err != nil:
			// A store that cannot be read now could not be taken over either.
			seen = time.Now()
			continue
		}
		log.Job = owner.Job
		gone := log.Leader != nil && !answers(log.Leader.Address)
		next := log.Next()
		err = log.CatchUp(ctx, out)
		if err != nil || log.Next() != next || !gone {
			seen = time.Now()
		}
		if time.Since(seen) < leaderTimeout {
			continue
		}
		if r, err := owner.ReadReport(ctx); err == nil && r.Epoch == log.Epoch {
			return Config{}, ErrOver
		}
		var c Config
		err = json.Unmarshal(log.Leader.Config, &c)
		c.Takeover, c.Job = true, log.Job
		return c, err
	}
}
