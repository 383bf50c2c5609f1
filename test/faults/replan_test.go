package faults

import (
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
)

// The scripts here are for workers that live only a few seconds. On a busy machine
// any round may then be planned again, so they aim at no fixed round or attempt number.

// outputKey matches a rank's first output file of an attempt.
var outputKey = regexp.MustCompile(`part-(?:at\d+-)?\d+-(\d+)-0-(\d+-)?[0-9a-f]{16}\.`)

// outputFile is what an output file's name says.
type outputFile struct{ round, attempt string }

func outputOf(r s3proxy.Record) (outputFile, bool) {
	m := outputKey.FindStringSubmatch(r.Key)
	if m == nil {
		return outputFile{}, false
	}
	return outputFile{m[1], m[2]}, true
}

// firstValue remembers the first value that it is shown.
type firstValue struct {
	once  sync.Once
	value string
}

// is reports whether value is that first one.
func (f *firstValue) is(value string) bool {
	f.once.Do(func() { f.value = value })
	return f.value == value
}

// secondProbeStall holds the uploads from the second probe round on, until the job has made another attempt, so that no worker lives to
// finish. One round would not do: if it opens late in the workers' lives, their deaths prove nothing, and it may be saved without rows.
type secondProbeStall struct {
	release             chan struct{}
	firstRound, attempt firstValue
}

func (p *secondProbeStall) rule(r s3proxy.Record) s3proxy.Fault {
	f, ok := outputOf(r)
	if ok && r.Op == "part" && !p.firstRound.is(f.round) && p.attempt.is(f.attempt) {
		<-p.release
	}
	return s3proxy.None
}

func (s *harness) requireReplans(least int) {
	s.Helper()
	n := s.count(func(e promises.Event) bool { return e.Kind == "redone" && strings.Contains(e.Reason, "too long") })
	if n < least {
		s.Errorf("a round was planned again %d times, not %d", n, least)
	}
}

func outlastARound(s *harness) {
	stall := &secondProbeStall{release: make(chan struct{})}
	defer close(stall.release)
	s.Proxy.SetRule(stall.rule)
	s.succeed(s.start())
	s.requireReplans(1)
}

// rollBackOverAReplan also loses one file of the first probe round.
func rollBackOverAReplan(s *harness) {
	stall := &secondProbeStall{release: make(chan struct{})}
	defer close(stall.release)
	var lost firstValue
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if f, ok := outputOf(r); ok && r.Op == "complete" && stall.firstRound.is(f.round) && lost.is(r.Key) {
			s.LoseUpload(r)
		}
		return stall.rule(r)
	})
	s.succeed(s.start())
	s.requireRollbacks(1)
	s.requireReplans(1)
}

// outlastTheSample answers no worker's read until the job has given up on sampling.
func outlastTheSample(s *harness) {
	var sampling atomic.Bool
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		switch {
		case r.Op == "put" && strings.HasSuffix(r.Key, "/log/00000001.json"):
			sampling.Store(true)
		case r.Op == "put" && strings.Contains(r.Body, `"label":"build"`):
			sampling.Store(false)
		case r.Op == "get" && strings.HasSuffix(r.Key, ".parquet") && sampling.Load():
			return s3proxy.Stall
		}
		return s3proxy.None
	})
	s.succeed(s.start())
	s.requireReplans(2)
}
