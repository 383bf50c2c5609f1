package submit

import (
	"time"

	"lockstep/internal/net/rendezvous"
)

const (
	// relaysWait is how long the first coordinator is kept waiting for a rendezvous to name its relays.
	relaysWait = 2 * time.Second
	askPause   = 500 * time.Millisecond
)

// learnRelays asks each running rendezvous until it answers. The first that has relays names the job's.
// If that comes only after relaysWait, it comes as a notice.
func (s *supervisor) learnRelays(servers []string) {
	answers := make(chan []string, len(servers))
	for _, server := range servers {
		s.waiters.Go(func() { answers <- s.askForRelays(server) })
	}
	found := make(chan []string, 1)
	s.waiters.Go(func() {
		defer close(found)
		for range servers {
			if relays := <-answers; len(relays) > 0 {
				found <- relays
				return
			}
		}
	})
	select {
	case s.job.Config.Relays = <-found:
	case <-time.After(relaysWait):
		s.waiters.Go(func() {
			if relays, ok := <-found; ok {
				s.notify(notice{relays: relays})
			}
		})
	}
}

// askForRelays returns nil if the job ends first. Workers report a rendezvous that cannot be reached, or refuses them.
func (s *supervisor) askForRelays(server string) []string {
	for {
		if relays, err := rendezvous.AskForRelays(s.done, s.job.Authority, server); err == nil {
			return relays
		}
		select {
		case <-s.done.Done():
			return nil
		case <-time.After(askPause):
		}
	}
}

// onRelays takes in a late answer. If no worker has come without the relays, none may be able to.
func (s *supervisor) onRelays(relays []string) error {
	if s.job.Config.Relays = relays; s.job.Config.Admissions != nil || s.committed {
		return nil
	}
	return s.replace("was started before the rendezvous had named its relays", false)
}
