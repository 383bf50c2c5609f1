package s3model

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// instant is a model that changes nothing.
func instant() Model {
	return Model{Reads: MethodClass{PerSecond: math.MaxInt}, Writes: MethodClass{PerSecond: math.MaxInt}, ConnectionRate: 1e12}
}

// before starts a proxy before a handler, and returns its URL.
func before(t *testing.T, m Model, h http.HandlerFunc) (string, *httptest.Server) {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return serve(t, &Proxy{m, server.Listener.Addr().String(), new(Counts)}), server
}

// counted is before for a test that looks at the proxy's counts.
func counted(t *testing.T, m Model, h http.HandlerFunc) (string, *Counts) {
	server, counts := httptest.NewServer(h), new(Counts)
	t.Cleanup(server.Close)
	return serve(t, &Proxy{m, server.Listener.Addr().String(), counts}), counts
}

func serve(t *testing.T, p *Proxy) (url string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go p.Serve(l)
	return "http://" + l.Addr().String()
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.URL.Query().Get("chunked") == "" {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	w.Write(body)
}

func call(t *testing.T, method, url string, body io.Reader, headers ...string) (int, []byte) {
	t.Helper()
	request, _ := http.NewRequest(method, url, body)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, answer
}

func TestMessagesPassUnchanged(t *testing.T) {
	url, server := before(t, instant(), echo)
	for _, size := range []int{0, 1, 4000, smallBody, smallBody + 1, 3*pacedBytes + 17} {
		sent := make([]byte, size)
		rand.Read(sent)
		for name, try := range map[string]func() (int, []byte){
			"plain":       func() (int, []byte) { return call(t, "PUT", url, bytes.NewReader(sent)) },
			"conditional": func() (int, []byte) { return call(t, "PUT", url, bytes.NewReader(sent), "If-None-Match", "*") },
			"expecting":   func() (int, []byte) { return call(t, "PUT", url, bytes.NewReader(sent), "Expect", "100-continue") },
			"chunked":     func() (int, []byte) { return call(t, "PUT", url+"?chunked=1", io.MultiReader(bytes.NewReader(sent))) },
		} {
			if status, got := try(); status != http.StatusOK || !bytes.Equal(got, sent) {
				t.Errorf("%s, %d bytes: got %d and %d bytes", name, size, status, len(got))
			}
			call(t, "HEAD", url, nil)
		}
		server.CloseClientConnections()
	}
}

func TestWaitsHaveTheMeasuredShape(t *testing.T) {
	// A lognormal curve fits the last of these only roughly.
	percentiles := []struct{ place, tolerance float64 }{{0.5, 0.03}, {0.99, 0.05}, {0.999, 0.15}}
	for method, measured := range map[string][3]float64{"GET": {27, 106, 178}, "PUT": {40, 123, 205}} {
		waits := make([]time.Duration, 1_000_000)
		for i := range waits {
			waits[i] = AWS().Wait(method)
		}
		slices.Sort(waits)
		for i, p := range percentiles {
			if ms := 1e3 * waits[int(p.place*1e6)].Seconds(); math.Abs(ms/measured[i]-1) > p.tolerance {
				t.Errorf("%s: %v of the waits are under %.1f ms, not %v", method, p.place, ms, measured[i])
			}
		}
	}
}

func TestOneRequestIn100000StallsAndOneMoreInEvery12GB(t *testing.T) {
	const expected = 400
	draws := mathrand.New(mathrand.NewPCG(1, 0))
	for bytes, requests := range map[int64]int{0: expected * 100_000, 120e6: expected * 100} {
		m, stalls := AWS(), 0
		for range requests {
			stall := m.stall(draws, bytes)
			if stall == 0 {
				continue
			}
			stalls++
			if stall < time.Second || stall > 17*time.Second {
				t.Errorf("a stall lasted %s", stall)
			}
		}
		if stalls < expected-100 || stalls > expected+100 { // five standard deviations
			t.Errorf("%d of %d requests of %d bytes stalled", stalls, requests, bytes)
		}
	}
}

func TestASeedFixesTheStalls(t *testing.T) {
	stalls := func(seed uint64) (all []time.Duration) {
		m, counts := AWS(), new(Counts)
		m.Seed = seed
		for range 100 {
			all = append(all, counts.Stall(m, 6e9))
		}
		return all
	}
	if first := stalls(1); !slices.Equal(first, stalls(1)) || slices.Equal(first, stalls(2)) || slices.Equal(stalls(0), stalls(0)) {
		t.Error("the stalls must be the same for one seed, and differ for another and for none")
	}
}

func TestAThousandFunctionsThatWriteAreAsLateAsWasMeasured(t *testing.T) {
	const fleets, functions, written = 400, 1000, 512 << 20
	draws := mathrand.New(mathrand.NewPCG(1, 0))
	for _, parts := range []int64{8, 64} {
		m, over, worst := AWS(), map[time.Duration]float64{}, make([]time.Duration, fleets)
		measured := map[time.Duration]float64{time.Second: 45, 3 * time.Second: 24, 8 * time.Second: 9}
		for i := range fleets * functions {
			var late time.Duration
			for range parts {
				late += m.stall(draws, written/parts)
			}
			for seconds := range measured {
				if late > seconds {
					over[seconds] += 1.0 / fleets
				}
			}
			worst[i/functions] = max(worst[i/functions], late)
		}
		for seconds, want := range measured {
			if math.Abs(over[seconds]-want) > 0.4*math.Sqrt(want) { // eight standard deviations
				t.Errorf("in %d parts, %.1f functions were over %s late, not %v", parts, over[seconds], seconds, want)
			}
		}
		slices.Sort(worst)
		if median := worst[fleets/2].Seconds(); math.Abs(median-16.5) > 0.5 {
			t.Errorf("in %d parts, the worst function was %.1f s late, not 16.5", parts, median)
		}
	}
}

func TestACopyIsAWriteThatTakesTheTimeOfItsBytes(t *testing.T) {
	m := instant()
	m.ConnectionRate, m.StallsPerByte = 10e6, 1
	m.StallLengths = []StallRange{{1, time.Nanosecond, time.Nanosecond}}
	url, counts := counted(t, m, echo)
	began := time.Now()
	_, body := call(t, "PUT", url+"/b/to?partNumber=1&uploadId=u", nil, "X-Amz-Copy-Source", "b/from", "X-Amz-Copy-Source-Range", "bytes=1000000-2999999")
	if took := time.Since(began); took < 200*time.Millisecond || len(body) > 0 {
		t.Errorf("a copy of 200 ms took %s, and moved %d bytes on the link", took, len(body))
	}
	if got := counts.Totals(); got != (Totals{Writes: 1, Stalled: 1}) {
		t.Errorf("counted %+v", got)
	}
	for text, want := range map[string]int64{"bytes=5-5": 1, "bytes=10-109": 100, "": 0, "bytes=9-1": 0, "bytes=0-99999999999": 0} {
		if got := copiedBytes(&http.Request{Header: http.Header{"X-Amz-Copy-Source-Range": {text}}}); got != want {
			t.Errorf("%q copies %d bytes, not %d", text, got, want)
		}
	}
}

func TestTheBytesOfAReadOrAWriteMakeItStall(t *testing.T) {
	m := instant()
	const stall = 100 * time.Millisecond
	m.StallsPerByte, m.StallLengths = 1, []StallRange{{1, stall, stall}}
	url, counts := counted(t, m, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.Query().Get("body")) })
	call(t, "GET", url, nil)
	call(t, "HEAD", url+"?body=x", nil)
	call(t, "PUT", url, nil)
	began := time.Now()
	call(t, "GET", url+"?body=x", nil)
	call(t, "PUT", url, strings.NewReader("x"))
	if took, stalled := time.Since(began), counts.Totals().Stalled; stalled != 2 || took < 2*stall {
		t.Errorf("%d requests stalled, and the two with a body took %s", stalled, took)
	}
}

func TestAShareOfTheLimitsScalesBoth(t *testing.T) {
	for share, want := range map[float64][2]int{1: {5500, 3500}, 0.016: {88, 56}, math.Inf(1): {math.MaxInt32, math.MaxInt32}} {
		if m := AWS().WithLimitShare(share); [2]int{m.Reads.PerSecond, m.Writes.PerSecond} != want {
			t.Errorf("a share of %v allows %d reads and %d writes", share, m.Reads.PerSecond, m.Writes.PerSecond)
		}
	}
}

func TestARequestTakesItsWaitAndItsTransfers(t *testing.T) {
	m := instant()
	m.Writes.Median, m.ConnectionRate = 100*time.Millisecond, 10e6
	url, _ := before(t, m, echo)
	began := time.Now()
	call(t, "PUT", url, bytes.NewReader(make([]byte, 1e6)))
	if took := time.Since(began); took < 295*time.Millisecond {
		t.Errorf("100 ms each way and 100 ms between took %s", took)
	}
}

func TestAWaitingRequestHoldsUpNoOther(t *testing.T) {
	m := instant()
	m.Writes.Median = 1000 * time.Hour
	url, _ := before(t, m, echo)
	go http.Post(url, "", nil)
	for range 100 {
		call(t, "GET", url, nil)
	}
}

func TestAnAbandonedWriteStillTakesEffect(t *testing.T) {
	m := instant()
	m.Writes.Median = 300 * time.Millisecond
	arrived := make(chan context.Context)
	url, _ := before(t, m, func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err == nil {
			arrived <- r.Context()
			<-arrived
		}
	})
	for _, size := range []int{10, 2 * smallBody} {
		c, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		request, _ := http.NewRequest(http.MethodPut, url, bytes.NewReader(make([]byte, size)))
		request.Write(c)
		c.Close()
		select {
		case ctx := <-arrived:
			if ctx.Err() != nil {
				t.Error("the server was told that the client had gone")
			}
			arrived <- nil
		case <-time.After(time.Minute):
			t.Fatalf("a write of %d bytes never took effect", size)
		}
	}
}

func TestAReadReachesTheServerBeforeItsWait(t *testing.T) {
	m := instant()
	m.Reads.Median = 1000 * time.Hour
	seen := make(chan struct{})
	url, _ := before(t, m, func(http.ResponseWriter, *http.Request) { close(seen) })
	go http.Get(url)
	select {
	case <-seen:
	case <-time.After(time.Minute):
		t.Error("a record behind the proxy would show the read in a later round")
	}
}

func TestABucketOverItsLimitIsToldToSlowDown(t *testing.T) {
	m := instant()
	m.Writes.PerSecond = 0
	url, counts := counted(t, m, echo)
	if status, body := call(t, "PUT", url+"/b/key", strings.NewReader("x")); status != http.StatusServiceUnavailable || !bytes.Contains(body, []byte("SlowDown")) {
		t.Errorf("a write got %d %s", status, body)
	}
	if status, _ := call(t, "GET", url+"/b/key", nil); status != http.StatusOK {
		t.Errorf("a read got %d", status)
	}
	if got := counts.Totals(); got != (Totals{Reads: 1, Refused: 1}) {
		t.Errorf("counted %+v", got)
	}
}

func TestProcessesShareTheCountsOfEachBucketAndSecond(t *testing.T) {
	file, err := NewCountsFile()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	one, _ := ShareCounts(file)
	other, _ := ShareCounts(file)
	now := time.Now()
	got := []int{
		one.add("a", "PUT", now), other.add("a", "DELETE", now), one.add("b", "PUT", now), one.add("a", "GET", now),
		one.add("a", "PUT", now.Add(time.Second)), other.add("a", "PUT", now),
	}
	if want := []int{1, 2, 1, 1, 1, 2}; !slices.Equal(got, want) {
		t.Errorf("counted %v, not %v", got, want)
	}
}
