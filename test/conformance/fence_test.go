package conformance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/store"
	"lockstep/test/s3server"
)

func fencedAreRemoved(p testStore) {
	const odd = "a=b c%2F+é/d"
	for _, key := range []string{"kept", odd, odd + "2"} {
		p.put(key)
	}
	listed := p.lists("a", odd, odd+"2")
	p.expect(nil, p.WithFence(p.Context(), func(ctx context.Context) error {
		if err := p.RemoveVersion(ctx, listed[0]); err != nil {
			return err
		}
		return p.Remove(ctx, []string{odd + "2", "never"})
	}))
	p.lists("", "kept")
}

func TestATrialOfARemovalRemovesNothing(t *testing.T) {
	s3server.Setenv(t, s3server.ForTest(t).Endpoint)
	p := open(t, "s3://"+s3server.Bucket+"/out")
	for _, key := range []string{"file1", "file2"} {
		p.put(key, []byte("rows"))
	}
	p.expect(nil, p.Store.(store.Trier).TryRemoving(t.Context(), "spare", []string{"never"}, []string{"file1", "file2"}))
	p.lists("file", "file1", "file2")
}

func TestARemovalThatIsHeldOnItsWayIsRefusedOnceTheFencesAreClosed(t *testing.T) {
	if s3server.Kind() == s3server.LocalStack {
		t.Skip("LocalStack checks no signature")
	}
	for _, method := range []string{http.MethodPost, http.MethodDelete} {
		t.Run(method, func(t *testing.T) {
			server, err := url.Parse(s3server.ForTest(t).Endpoint)
			if err != nil {
				t.Fatal(err)
			}
			forward, release := httputil.NewSingleHostReverseProxy(server), make(chan struct{})
			var held, answered atomic.Int64
			way := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if query := r.URL.Query(); r.Method == method && !query.Has("uploads") && !query.Has("uploadId") {
					held.Add(1)
					defer answered.Add(1)
					<-release
				}
				forward.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context())))
			}))
			defer way.Close()
			s3server.Setenv(t, way.URL)
			p := open(t, "s3://"+s3server.Bucket+"/out")
			p.put("k", []byte("rows"))
			listed := p.lists("", "k")
			ctx, die := context.WithCancel(t.Context())
			go func() {
				eventually(func() bool { return held.Load() > 0 })
				die()
			}()
			p.expect(context.Canceled, p.WithFence(ctx, func(ctx context.Context) error {
				if method == http.MethodPost {
					return p.Remove(ctx, []string{"k"})
				}
				return p.RemoveVersion(ctx, listed[0])
			}))
			err = open(t, p.url).CloseFences(t.Context())
			close(release)
			p.expect(nil, err)
			if !eventually(func() bool { return answered.Load() == held.Load() }) || held.Load() == 0 {
				t.Fatal("no removal has reached the server")
			}
			p.lists("", "k")
		})
	}
}

func TestARemovalThatTheServerFindsLateIsBegunAgain(t *testing.T) {
	server, err := url.Parse(s3server.ForTest(t).Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(server)
	forward.ModifyResponse = func(reply *http.Response) error {
		reply.Header.Set("Date", time.Now().Add(-40*time.Second).UTC().Format(http.TimeFormat))
		return nil
	}
	way := httptest.NewServer(forward)
	defer way.Close()
	s3server.Setenv(t, way.URL)
	p := open(t, "s3://"+s3server.Bucket+"/out")
	fencedAreRemoved(p)
	// MinIO refuses a batch key by key, with status 200.
	p.expect(nil, p.WithFence(t.Context(), func(ctx context.Context) error { return p.Remove(ctx, []string{"kept"}) }))
	p.lists("")
}
