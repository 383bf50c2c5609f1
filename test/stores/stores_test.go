// Package stores overwrites and reuses an output location, and sees it only through
// S3's API, so that it runs on every kind of server. `make stores` does that.
package stores

import (
	"context"
	"strings"
	"sync"
	"testing"

	"lockstep/store"
	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

const bucket = "s3://" + s3server.Bucket

// nights starts a server with the tables of two jobs, which have different answers.
func nights(t *testing.T) (endpoint string) {
	endpoint = s3server.ForTest(t).Endpoint
	s3server.Setenv(t, endpoint)
	command.Succeed(t, nil, "gen", "--out", bucket+"/old", "--variants", "60000", "--samples", "9000", "--seed", "1")
	command.Succeed(t, nil, "gen", "--out", bucket+"/new", "--variants", "40000", "--samples", "6000", "--seed", "2")
	return endpoint
}

func verify(night, out string) []string {
	return []string{"verify", "--left", bucket + "/" + night + "/variants", "--right", bucket + "/" + night + "/samples", "--on", "sample_id", "--out", out}
}

func join(night, out string, flags ...string) []string {
	return append(append([]string{"join", "--workers", "3", "--memory", "1GiB"}, verify(night, out)[1:]...), flags...)
}

func TestOverwriteReplacesLastNightsOutput(t *testing.T) {
	nights(t)
	out := bucket + "/out"
	command.Succeed(t, nil, join("old", out)...)
	command.Succeed(t, nil, join("new", out, "--overwrite")...)
	command.Succeed(t, nil, verify("new", out)...)
}

// The old job is held at a request until a new one has finished in its location.
func TestAnOldJobThatWakesCannotSpoilANewOne(t *testing.T) {
	endpoint := nights(t)
	for name, at := range map[string]struct {
		op, key string
		emptied bool
	}{
		"emptied-as-it-stages-a-file":       {"part", "/part-", true},
		"emptied-as-it-publishes-files":     {"complete", "/part-", true},
		"emptied-as-it-publishes-success":   {"complete", "_SUCCESS", true},
		"overwritten-as-it-publishes-files": {"complete", "/part-", false},
		"overwritten-before-its-success":    {"complete", "_SUCCESS", false},
	} {
		t.Run(name, func(t *testing.T) {
			out := bucket + "/" + name
			wake := startAndHold(t, endpoint, at.op, at.key, join("old", out))
			if at.emptied {
				empty(t, out)
				command.Succeed(t, nil, join("new", out)...)
			} else {
				command.Succeed(t, nil, join("new", out, "--overwrite")...)
			}
			if old := wake(); old.Status == 0 {
				t.Errorf("the old job has succeeded too: %s", old)
			}
			command.Succeed(t, nil, verify("new", out)...)
		})
	}
}

// startAndHold returns when a command has sent a request of op about key. That and
// all later ones are kept from the server until wake, which waits for the command.
func startAndHold(t *testing.T, endpoint, op, key string, args []string) (wake func() command.Result) {
	proxy, err := s3proxy.Start(endpoint, nil)
	must(t, err)
	t.Cleanup(proxy.Close)
	reached, reach := context.WithCancel(t.Context())
	t.Cleanup(reach)
	woken, release := context.WithCancel(t.Context())
	t.Cleanup(release)
	proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == op && strings.Contains(r.Key, key) {
			reach()
		}
		if reached.Err() != nil {
			<-woken.Done()
		}
		return s3proxy.None
	})

	ctx, cancel := context.WithTimeout(t.Context(), command.Timeout)
	t.Cleanup(cancel)
	cmd := command.New(ctx, command.Binary(t), s3server.Env(proxy.Endpoint), args...)
	var result command.Result
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer reach()
		result, _ = command.Wait(cmd)
		if woken.Err() == nil {
			t.Errorf("it has ended before it was woken: %s", result)
		}
	})
	<-reached.Done()
	return func() command.Result {
		release()
		running.Wait()
		return result
	}
}

// empty removes a location's objects and leaves its uploads, as aws s3 rm does.
func empty(t *testing.T, out string) {
	s, err := store.Open(t.Context(), out)
	must(t, err)
	must(t, s.Delete(t.Context(), ""))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
