package coordinator

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"lockstep/internal/net/listener"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// A command and its standbys must learn how their job has ended even if one of them has lost the store. So each
// calls the other's addresses all along, and whoever ends the job tells those who call.
//
// If the coordinator in charge does not answer an interrupt, the command starts one with Config.Stop for that.

const (
	// stopNotice is how long a coordinator that could not log the stop stays to be asked.
	stopNotice = leaderTimeout + 2*standbyInterval
	// successNotice is that for a standby that has finished the job. Its end has cut the command's last call short.
	successNotice = 4 * standbyInterval
)

// ending says how a job has ended. Its stored report says so too, but the store may be away.
type ending struct {
	Job wire.Job `json:"job"`
	// Epoch is set by the coordinator in charge, if the job has failed or been stopped.
	Epoch wire.Epoch `json:"epoch"`
	// Command is that of the Config otherwise. The job has then succeeded, or else is stopped whoever leads it.
	Command   string         `json:"command,omitempty"`
	Succeeded *report.Report `json:"succeeded,omitempty"`
}

func stopped(job wire.Job, c Config) ending { return ending{Job: job, Command: c.Command} }

// TellOfSuccess gives the job's command a moment to hear that this standby has finished it.
func (c *Coordinator) TellOfSuccess(ctx context.Context, r *report.Report) {
	ctx, cancel := context.WithTimeout(ctx, successNotice)
	defer cancel()
	defer c.tunnels.close()
	defer c.tell(ctx, ending{Job: r.Job, Command: c.Config.Command, Succeeded: r})()
	<-ctx.Done()
}

// tell answers callers until the function that it returns is called.
func (c *Coordinator) tell(ctx context.Context, word ending) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	acceptor := listener.NewAcceptor(2*c.Config.Ranks + spareUnauthenticated)
	listeners := c.listenFor(word.Job, lastEpoch, c.Listener)
	var serving sync.WaitGroup
	serving.Go(func() {
		credential, err := c.Authority.Issue(identity.Name{Role: identity.Coordinator})
		if err != nil {
			return // The log may yet tell them.
		}
		_ = acceptor.Serve(ctx, listeners, func(_ context.Context, raw *listener.Conn) {
			_ = raw.SetDeadline(time.Now().Add(helloTimeout))
			_ = wire.WriteMessage(tls.Server(raw, credential.TLS(identity.Only(identity.Coordinator))), word)
		})
	})
	return func() {
		cancel()
		serving.Wait()
	}
}

// watchForStop calls stop if a coordinator on one of the ways tells of an ending.
func watchForStop(ctx context.Context, authority *identity.Authority, want ending, ways []way, stop context.CancelCauseFunc) (end func()) {
	return keepCalling(ctx, authority, ways, func(wire.Job) {}, func(got ending) {
		if got == want {
			stop(ErrOver)
		}
	})
}

// WatchStandbys is for a command. It calls leads every few seconds while a standby is in charge of some job, and succeeded when one has finished the command's.
func WatchStandbys(ctx context.Context, authority *identity.Authority, command string, standbys []string, leads func(wire.Job), succeeded func(*report.Report)) (end func()) {
	return keepCalling(ctx, authority, directWays(standbys...), leads, func(got ending) {
		if got.Command == command && got.Succeeded != nil {
			succeeded(got.Succeeded)
		}
	})
}

// keepCalling passes on what coordinators on some ways lead and say, until the function that it returns is called.
func keepCalling(ctx context.Context, authority *identity.Authority, ways []way, leads func(wire.Job), says func(ending)) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	credential, err := authority.Issue(identity.Name{Role: identity.Coordinator})
	if err != nil {
		return cancel // No coordinator can serve then either.
	}
	config := credential.TLS(identity.Only(identity.Coordinator))
	call := func(w way) {
		conn, err := w.dial(ctx, config)
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		if name, _ := identity.NameOf(conn.ConnectionState()); name.Job != 0 {
			leads(name.Job)
		}
		// The one in charge says nothing, and may be gone without a word.
		_ = conn.SetReadDeadline(time.Now().Add(leaderTimeout))
		var got ending
		if wire.ReadMessage(conn, control.MaxMessage, &got) == nil {
			says(got)
		}
	}
	var calling sync.WaitGroup
	for _, w := range ways {
		calling.Go(func() {
			for ctx.Err() == nil {
				call(w)
				select {
				case <-ctx.Done():
				case <-time.After(standbyInterval):
				}
			}
		})
	}
	return func() {
		cancel()
		calling.Wait()
	}
}
