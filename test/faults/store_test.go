package faults

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

var storeFaults = map[string]scenario{
	"store-refuses-and-loses-replies": withRule(func() s3proxy.Rule {
		return s3proxy.Random(1, 0.2, s3proxy.Unavailable, s3proxy.LostReply)
	}, on("shuffled", 4, killSelf)),
	"store-stalls": withRule(func() s3proxy.Rule { return s3proxy.Random(2, 0.01, s3proxy.Stall, s3proxy.StalledReply) }),
	"store-loses-every-first-reply-to-a-write": withRule(func() s3proxy.Rule {
		first := firstTime()
		return func(r s3proxy.Record) s3proxy.Fault {
			if r.Writes() && first(r.Op+r.Key) {
				return s3proxy.LostReply
			}
			return s3proxy.None
		}
	}),

	"store-is-out-for-longer-than-a-call-would-try": {slow: true, s3: true, calm: true, script: func(s *harness) {
		var began atomic.Pointer[time.Time]
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if r.Op == "part" && strings.Contains(r.Key, "part-") {
				began.CompareAndSwap(nil, new(time.Now()))
			}
			if since := began.Load(); since != nil && time.Since(*since) < 65*time.Second {
				return s3proxy.Unavailable
			}
			return s3proxy.None
		})
		if s.succeed(s.start()); began.Load() == nil {
			s.Error("there was no outage")
		}
	}},

	"the-store-never-publishes": {slow: true, s3: true, script: func(s *harness) {
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if r.Op == "complete" && strings.Contains(r.Key, "part-") {
				return s3proxy.Stall
			}
			return s3proxy.None
		})
		s.fail(s.start("--round-timeout", "25s"), "for 25s", "within 25s")
		s.Proxy.SetRule(func(s3proxy.Record) s3proxy.Fault { return s3proxy.None })
		s.succeed(s.start())
	}},

	// A coordinator's save, and a checkpoint and a piece of a file of every rank,
	// reach the store long after their senders gave up on them.
	"writes-arrive-after-the-clean-up": {slow: true, s3: true, script: func(s *harness) {
		release, first := make(chan struct{}), firstTime()
		late := sync.OnceFunc(func() { close(release) })
		defer late()
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			chosen := r.Op == "put" && (strings.HasSuffix(r.Key, "/log/00000005.json") || strings.Contains(r.Key, "/2.0-")) ||
				r.Op == "part" && strings.Contains(r.Key, "-0005-") || r.Op == "complete"
			if chosen && first(r.Op+r.Key) {
				<-release
			}
			return s3proxy.None
		})
		s.succeed(s.start())
		late()
		time.Sleep(2 * time.Second)
	}},
	"a-save-arrives-after-a-takeover": {s3: true, script: func(s *harness) {
		held, release, first := make(chan struct{}), make(chan struct{}), firstTime()
		late := sync.OnceFunc(func() { close(release) })
		defer late()
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			// Its hedges are held too, or the save would not be late.
			if r.Op == "put" && strings.HasSuffix(r.Key, "/log/00000005.json") && strings.Contains(r.Body, `"save":`) {
				if first(r.Key) {
					close(held)
				}
				<-release
			}
			return s3proxy.None
		})
		r := s.start()
		s.await(r, "opened", 4)
		select {
		case <-held:
		case <-s.ctx.Done():
		}
		r.Processes("coordinator").Signal(syscall.SIGKILL)
		s.await(r, "took_over", 0)
		late()
		s.succeed(r)
	}},

	"store-ignores-create-once": {s3: true, script: func(s *harness) {
		s.Proxy.SetRule(func(s3proxy.Record) s3proxy.Fault { return s3proxy.IgnoreIfNoneMatch })
		s.end(s.start(), 2)
	}},

	"disk-fills": {slow: true, s3: true, script: func(s *harness) {
		var full atomic.Bool
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if strings.Contains(r.Key, "-0004-") { // the first write after round 3 is saved
				full.Store(true)
			}
			if full.Load() && r.Writes() {
				return s3proxy.FullDisk
			}
			return s3proxy.None
		})
		s.fail(s.start(), "space", "Storage", "full")
		s.Proxy.SetRule(nil)
		s.succeed(s.start())
	}},

	"checkpoint-corrupt":  damaged(false, (*harness).state, flipByte),
	"checkpoint-gone":     damaged(true, (*harness).state, os.Remove),
	"staged-file-corrupt": damaged(false, (*harness).staged, flipByte),
	"staged-file-gone":    damaged(false, (*harness).staged, os.Remove),

	"exchanged-object-gone":      exchangedObject(os.Remove),
	"exchanged-object-cut-short": exchangedObject(func(path string) error { return os.Truncate(path, 1) }),
	"store-loses-every-exchanged-object": {s3: true, flags: []string{"--exchange", "store"}, script: func(s *harness) {
		s.onExchangedObject(func(path string) { _ = os.Remove(path) }) // another reader may have been first
		s.fail(s.start(), "the store lost")
		s.Proxy.SetRule(nil)
		s.succeed(s.start())
	}},

	"staged-file-gone-when-most-are-visible": {s3: true, script: func(s *harness) {
		s.Proxy.SetRule(s.loseUploads("part-00003-0005-0-" + firstAttempt))
		s.succeed(s.start())
		s.requireRollbacks(1)
		s.requireTidy()
	}},
	"staged-file-corrupt-on-s3": {s3: true, script: func(s *harness) {
		s.Proxy.SetRule(s.damageUpload("part-00003-0005-0-" + firstAttempt))
		s.succeed(s.start())
		s.requireRollbacks(1)
		s.requireTidy()
	}},
	"staged-file-gone-and-old-publishers-wake": {slow: true, s3: true, script: oldPublishersWake, faults: []string{
		on("committed", 0, `"at": "100ms", `+freezeSelf), on("rolled_back", 0, killSelf),
	}},
	"store-loses-every-upload": {slow: true, s3: true, script: func(s *harness) {
		s.Proxy.SetRule(s.loseUploads("part-"))
		s.fail(s.start(), "each time the store lost")
		s.Proxy.SetRule(nil)
		s.succeed(s.start())
		s.requireRollbacks(4)
	}},

	"input-changes":       {ownData: true, script: changeInput},
	"input-changes-on-s3": {ownData: true, script: changeInput, s3: true},
}

func withRule(rule func() s3proxy.Rule, faults ...string) scenario {
	return scenario{slow: true, s3: true, faults: faults, script: func(s *harness) {
		s.Proxy.SetRule(rule())
		s.succeed(s.start())
	}}
}

// firstTime returns a function that is true the first time that it sees a name.
func firstTime() func(string) bool {
	var seen sync.Map
	return func(name string) bool {
		_, again := seen.LoadOrStore(name, true)
		return !again
	}
}

func (s *harness) files(under string) (paths []string) {
	_ = filepath.WalkDir(filepath.Join(s.Out, under), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (s *harness) state() []string {
	return slices.DeleteFunc(s.files("_lockstep"), func(path string) bool { return !strings.Contains(path, "/state/") })
}

func (s *harness) staged() []string { return s.files("_lockstep/staged") }

func (s *harness) requireTidy() {
	s.Helper()
	if left := append(s.state(), s.staged()...); len(left) > 0 {
		s.Errorf("after the commit, there are still %q", left)
	}
}

func flipByte(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	data[len(data)/2] ^= 1
	return os.WriteFile(path, data, 0o666)
}

// damaged returns a scenario that damages a stopped job's files, which the job must work out again.
func damaged(s3 bool, files func(*harness) []string, fault func(string) error) scenario {
	return scenario{s3: s3, script: func(s *harness) {
		s.killEverything(5)
		if len(files(s)) == 0 {
			s.Fatal("there is nothing to damage")
		}
		for _, path := range files(s) {
			s.check(fault(path))
			s.Damaged(s.keyOf(path))
		}
		s.succeed(s.start())
		if s.rollbacks() == 0 {
			s.Error("the damage was not noticed")
		}
		s.requireTidy()
	}}
}

// exchangedObject returns a scenario that damages an object of an exchange through
// the store, just before it is first read.
func exchangedObject(fault func(string) error) scenario {
	return scenario{s3: true, calm: true, flags: []string{"--exchange", "store"}, script: func(s *harness) {
		var once sync.Once
		s.onExchangedObject(func(path string) {
			once.Do(func() {
				if err := fault(path); err != nil {
					s.Error(err)
				}
			})
		})
		if redone := s.succeed(s.start()).Redone; redone > 0 {
			s.Errorf("%d rounds were redone, where the frames could be sent again", redone)
		}
		once.Do(func() { s.Error("nothing was damaged") })
	}}
}

// onExchangedObject calls f before each read of one.
func (s *harness) onExchangedObject(f func(path string)) {
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "get" && strings.Contains(r.Key, "/exchange-") {
			f(filepath.Join(s.Out, r.Key[strings.Index(r.Key, "_lockstep/"):]))
		}
		return s3proxy.None
	})
}

// keyOf returns the key of a checkpoint, or the one that a staged file waits for.
func (s *harness) keyOf(path string) string {
	if filepath.Base(filepath.Dir(path)) == "staged" {
		key, _ := url.PathUnescape(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		return key
	}
	return strings.TrimPrefix(path, s.Out+"/")
}

func (s *harness) rollbacks() int {
	return s.count(func(e promises.Event) bool { return e.Kind == "rolled_back" })
}

func (s *harness) requireRollbacks(want int) {
	s.Helper()
	if got := s.rollbacks(); got != want {
		s.Errorf("the job went back %d times, not %d", got, want)
	}
}

// firstAttempt is the end of the name of a file that was not computed again.
const firstAttempt = `[0-9a-f]{16}\.`

// loseUploads destroys the files whose names match, just as they are to be published.
func (s *harness) loseUploads(pattern string) s3proxy.Rule {
	doomed := regexp.MustCompile(pattern)
	return func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "complete" && doomed.MatchString(withoutPosition(r.Key)) {
			s.LoseUpload(r)
		}
		return s3proxy.None
	}
}

// damageUpload flips a bit of an upload on the server's disk, just before it is completed.
func (s *harness) damageUpload(pattern string) s3proxy.Rule {
	doomed := regexp.MustCompile(pattern)
	var once sync.Once
	return func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "complete" && doomed.MatchString(withoutPosition(r.Key)) {
			once.Do(func() {
				if err := flipByte(filepath.Join(s.DamagedUploads(r), r.UploadID, "1")); err != nil {
					s.Error(err)
				}
			})
		}
		return s3proxy.None
	}
}

// oldPublishersWake freezes a coordinator in the middle of publishing. The next
// finds a file gone, and dies once it has logged the rollback. The first one and
// its requests are let go when the third has finished the job.
func oldPublishersWake(s *harness) {
	release, first := make(chan struct{}), firstTime()
	late := sync.OnceFunc(func() { close(release) })
	defer late()
	lose, held := s.loseUploads("part-00003-0005-0-"+firstAttempt), regexp.MustCompile(`part-\d+-000[56]-0-`+firstAttempt)
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "complete" && held.MatchString(withoutPosition(r.Key)) && first(r.Key) {
			<-release
		}
		return lose(r)
	})
	r := s.start()
	s.await(r, "rolled_back", 5)
	s.check(r.Until(s.Published))
	late()
	r.Process(trial.Injections(s.events())[0].Pid).Signal(syscall.SIGCONT)
	s.succeed(r)
	time.Sleep(2 * time.Second)
	s.requireRollbacks(1)
}

// changeInput swaps every probe file for another seed's in mid-job.
func changeInput(s *harness) {
	swap, err := s.data.Substitute(s.ctx, 5)
	s.check(err)
	r, release := s.startUntilShuffled(3)
	s.check(swap())
	release()
	s.fail(r, "changed")
	if reason := s.end(s.start(), 2).Reason; s.Published() || !strings.Contains(reason, "parquet was changed") {
		s.Errorf("the resumed job was refused with %q, published: %t", reason, s.Published())
	}
}
