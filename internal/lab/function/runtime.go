package function

import (
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Delivery is an invocation as its sandbox gets it.
type Delivery struct {
	ID       string
	Payload  []byte
	Deadline time.Time
}

// Runtime is the runtime API of one sandbox.
type Runtime struct {
	// Path follows the host and port in the worker's address of the API. It is a secret: a plain
	// process shares loopback with every user of the machine, and an invocation is good for a rank.
	Path string

	api        http.Handler
	asked      func()
	deliveries chan pendingDelivery

	mu      sync.Mutex
	current *pendingDelivery // that the worker has
}

type pendingDelivery struct {
	Delivery
	returned chan struct{}
}

// NewRuntime returns a Runtime that calls asked whenever the worker asks for an invocation.
func NewRuntime(asked func()) *Runtime {
	const base = "/2018-06-01/runtime/"
	mux := http.NewServeMux()
	rt := &Runtime{Path: "/" + rand.Text(), api: mux, asked: asked, deliveries: make(chan pendingDelivery, 1)}
	mux.HandleFunc("GET "+base+"invocation/next", rt.next)
	for _, answer := range []string{"invocation/{id}/response", "invocation/{id}/error", "init/error"} {
		mux.HandleFunc("POST "+base+answer, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })
	}
	return rt
}

func (rt *Runtime) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	shown := r.URL.Path[:min(len(r.URL.Path), len(rt.Path))]
	if subtle.ConstantTimeCompare([]byte(shown), []byte(rt.Path)) == 0 {
		w.Header().Set("Connection", "close")
		http.NotFound(w, r)
		return
	}
	http.StripPrefix(rt.Path, rt.api).ServeHTTP(w, r)
}

// Deliver gives the worker an invocation, after it has returned from any earlier
// one. As on Lambda, it has returned once it asks for the next.
func (rt *Runtime) Deliver(e Delivery) (returned <-chan struct{}) {
	d := pendingDelivery{e, make(chan struct{})}
	rt.deliveries <- d
	return d.returned
}

func (rt *Runtime) next(w http.ResponseWriter, r *http.Request) {
	rt.asked()
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if rt.current != nil {
		close(rt.current.returned)
		rt.current = nil
	}
	select {
	case d := <-rt.deliveries:
		rt.current = &d
		w.Header().Set("Lambda-Runtime-Aws-Request-Id", d.ID)
		w.Header().Set("Lambda-Runtime-Deadline-Ms", strconv.FormatInt(d.Deadline.UnixMilli(), 10))
		_, _ = w.Write(d.Payload)
	case <-r.Context().Done():
	}
}
