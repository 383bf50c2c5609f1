package main

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/lab/s3model"
)

// pacedBytes is how much of a body moves at once.
const pacedBytes = 64 << 10

// slowStore holds a bucket to the model of S3, as s3model.Proxy does with a server.
type slowStore struct {
	next   *bucket
	model  s3model.Model
	counts s3model.Counts
	shrink float64
}

// modelFor gives a worker's request the rate and the chance to stall that it would have at full size.
// The coordinator's listings, footers and log do not shrink with the rows.
func (s *slowStore) modelFor(r *http.Request) s3model.Model {
	m := s.model
	if strings.Contains(r.UserAgent(), "exec-env/AWS_Lambda") {
		m.ConnectionRate, m.StallsPerByte = m.ConnectionRate/s.shrink, m.StallsPerByte*s.shrink
	}
	return m
}

func (s *slowStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := s.modelFor(r)
	admitted := s.counts.Admit("", r.Method, m.Limit(r.Method))
	body, err := readBody(pacedReader{r.Body, s3model.NewPacer(m.ConnectionRate)}, r.ContentLength)
	if err != nil {
		return
	}
	if !admitted {
		time.Sleep(m.Wait(http.MethodGet))
		refuse(http.StatusServiceUnavailable, "SlowDown")(w)
		return
	}
	wait, isWrite := m.Wait(r.Method), s3model.IsWrite(r.Method)
	if isWrite { // It takes effect at any moment of its wait.
		wait += s.counts.Stall(m, int64(len(body)))
		before := rand.N(wait + 1)
		time.Sleep(before)
		wait -= before
	}
	s.next.handle(r, body)(&slowWriter{ResponseWriter: w, rate: m.ConnectionRate, wait: func() {
		if !isWrite {
			length, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
			if r.Method == http.MethodHead {
				length = 0
			}
			wait += s.counts.Stall(m, length)
		}
		time.Sleep(wait)
	}})
}

type pacedReader struct {
	body  io.Reader
	pacer *s3model.Pacer
}

func (r pacedReader) Read(p []byte) (int, error) {
	n, err := r.body.Read(p[:min(len(p), pacedBytes)])
	r.pacer.Wait(int64(n))
	return n, err
}

// slowWriter needs WriteHeader to be called before Write.
type slowWriter struct {
	http.ResponseWriter
	wait  func()
	rate  float64
	pacer *s3model.Pacer
}

func (w *slowWriter) WriteHeader(status int) {
	w.wait()
	w.pacer = s3model.NewPacer(w.rate)
	w.ResponseWriter.WriteHeader(status)
}

func (w *slowWriter) Write(p []byte) (int, error) {
	w.pacer.Wait(int64(len(p)))
	return w.ResponseWriter.Write(p)
}
