package faults

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/test/duck"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// fetchFaults kill workers that have fetched many small row groups ahead, from a store that asks for fewer reads.
func fetchFaults() map[string]scenario {
	tables := hardTables{
		left:    `SELECT nullif(hash(i) % 60000, 5)::BIGINT AS sample_id, unhex(md5(i::VARCHAR) || md5((-i)::VARCHAR)) AS digest FROM range(1024000) t(i)`,
		right:   `SELECT i AS sample_id, md5(i::VARCHAR) AS payload FROM range(30000, 90000) t(i)`,
		options: smallGroups, shape: duck.Join{How: "full"},
	}
	return map[string]scenario{"full-join-workers-killed-with-their-shares-fetched-ahead": {
		s3: true, tables: tables.make, flags: []string{"--plan", "lookup", "--rounds", "2"},
		faults: []string{on("shuffled", 3, killSelf), on("finished", 4, killSelf)},
		script: func(s *harness) {
			s.Proxy.SetRule(s3proxy.Random(3, 0.2, s3proxy.Unavailable))
			s.requireUnmatchedRows(s.succeed(s.start()))
		},
	},
		"early-downloads-refused-end-with-the-plan":    earlyDownloads(s3proxy.Unavailable, "5"),
		"early-downloads-stall-and-a-worker-is-killed": earlyDownloads(s3proxy.StalledReply, "0", on("began", 1, killSelf)),
	}
}

// earlyDownloads holds the plan up until both workers have asked for their files, and gives each such request a fault.
func earlyDownloads(fault s3proxy.Fault, rounds string, faults ...string) scenario {
	readsInput := func(r s3proxy.Record) bool { return r.Op == "get" && strings.Contains(r.Key, "/variants/") }
	// A round never asks for the four bytes that a Parquet file begins with.
	isEarly := func(r s3proxy.Record) bool { return readsInput(r) && strings.HasPrefix(r.Range, "bytes=0-") }
	return scenario{
		s3: true, faults: faults, flags: []string{"--workers", "2", "--plan", "lookup", "--rounds", rounds},
		tables: func(f *trial.Fixture, name string) (*trial.Data, error) {
			return f.Generate(context.Background(), name, variants, 4, "--file-rows", "500000")
		},
		script: func(s *harness) {
			var first atomic.Value
			both := make(chan struct{})
			release := sync.OnceFunc(func() { close(both) })
			defer time.AfterFunc(time.Minute, release).Stop()
			s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
				if isEarly(r) {
					if first.CompareAndSwap(nil, r.Key); first.Load() != r.Key {
						release()
					}
					return fault
				}
				if readsInput(r) {
					<-both
				}
				return s3proxy.None
			})
			run := s.start()
			began := s.await(run, "began", 1)
			s.succeed(run)
			if !slices.ContainsFunc(s.Proxy.Records(), isEarly) {
				s.Error("nothing was downloaded before the plan")
			}
			for _, r := range s.Proxy.Records() {
				if isEarly(r) && r.Start.After(began.Time) {
					s.Errorf("%s is asked for on a guess, %s after round 1 began", r.Key, r.Start.Sub(began.Time))
				}
			}
		},
	}
}
