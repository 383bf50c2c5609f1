package lab_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab"
	"lockstep/internal/proto/identity"
)

var anyAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), punchPort)

func TestGatewaysMapPortsAsTheirKindsSay(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{NAT: "preserving,cone,symmetric"})
	servers := []*server{s.server(identity.Rendezvous, 0), s.server(identity.Rendezvous, 1), s.server(identity.Relay, 0)}
	for _, want := range []struct {
		kind              string
		preserved, steady bool
	}{{"preserving", true, true}, {"cone", false, true}, {"symmetric", false, false}} {
		w, ports := s.worker(), map[uint16]bool{}
		for _, server := range servers {
			ports[w.register(server).Port()] = true
		}
		if steady := len(ports) == 1; steady != want.steady || (steady && ports[punchPort]) != want.preserved {
			t.Errorf("a %s gateway showed port %d as %v", want.kind, punchPort, ports)
		}
	}
}

func TestWorkersReachEachOtherOnlyByPunching(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	rendezvous, a, b := s.server(identity.Rendezvous, 0), s.worker(), s.worker()
	atA, atB := a.register(rendezvous), b.register(rendezvous)
	near, _ := b.call(0, rendezvous)
	private := netip.AddrPortFrom(near.LocalAddr().(*net.TCPAddr).AddrPort().Addr(), punchPort)
	b.listen(anyAddress)
	for _, outsider := range []*puppet{a, s.server(identity.Relay, 0).puppet} {
		_, err := outsider.dial(0, atB, never, nil)
		silent(t, "an unsolicited connection", err)
	}
	_, err := a.dial(0, private, never, nil)
	silent(t, "a connection to a private address", err)

	endA, endB, err := punch(a, b, atA, atB, soon)
	check(t, err)
	check(t, errors.Join(pass(endA, endB, soon), pass(endB, endA, soon)))
}

func TestSymmetricGatewaysDefeatPlainPunching(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{NAT: "symmetric"})
	rendezvous, a, b := s.server(identity.Rendezvous, 0), s.worker(), s.worker()
	_, _, err := punch(a, b, a.register(rendezvous), b.register(rendezvous), never)
	silent(t, "a punch", err)
}

func TestResettingGatewaysYieldToAShortLivedSYN(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{NAT: "cone+reset"})
	rendezvous, a, b := s.server(identity.Rendezvous, 0), s.worker(), s.worker()
	atA, atB := a.register(rendezvous), b.register(rendezvous)
	withTTL := func(ttl int, socket chan<- int) func(int) error {
		return func(fd int) error {
			socket <- fd
			return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, ttl), unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 2))
		}
	}
	if _, err := a.dial(0, atB, soon, withTTL(3, make(chan int, 1))); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a SYN that reached the far gateway got %v, want a reset", err)
	}

	sockets, results := make(chan int, 2), make(chan error, 2)
	for p, to := range map[*puppet]netip.AddrPort{a: atB, b: atA} {
		go func() {
			_, err := p.dial(punchPort, to, soon, withTTL(2, sockets))
			results <- err
		}()
	}
	both := []int{<-sockets, <-sockets}
	select {
	case err := <-results:
		t.Fatalf("a SYN with a TTL of 2 got %v, want it to die at the router", err)
	case <-time.After(time.Second):
	}
	for _, fd := range both {
		check(t, unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, 64))
	}
	check(t, errors.Join(<-results, <-results))
}

func TestNeighboursMeetOnlyByPrivateAddress(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{WorkersPerNAT: 2})
	rendezvous, a, b, c := s.server(identity.Rendezvous, 0), s.worker(), s.worker(), s.worker()
	atA, atB := a.register(rendezvous), b.register(rendezvous)
	if atC := c.register(rendezvous); atA.Addr() != atB.Addr() || atA.Addr() == atC.Addr() {
		t.Fatalf("three workers at two to a gateway are at %s, %s and %s", atA, atB, atC)
	}
	_, _, err := punch(a, b, atA, atB, never)
	silent(t, "a hairpin", err)

	near, _ := b.call(0, rendezvous)
	private := netip.AddrPortFrom(near.LocalAddr().(*net.TCPAddr).AddrPort().Addr(), punchPort)
	b.listen(anyAddress)
	_, err = a.dial(0, private, soon, nil)
	check(t, err)
	_, err = c.dial(0, private, never, nil)
	silent(t, "a private address behind another gateway", err)
}

func TestAnIdleMappingDiesWithNoReset(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{NAT: "cone+reset", NATTimeout: 2 * time.Second})
	near, far := s.worker().call(0, s.server(identity.Rendezvous, 0))
	time.Sleep(3 * time.Second)
	silent(t, "sending out", pass(near, far, never))
	silent(t, "sending in", pass(far, near, never))
	silent(t, "after both have sent", hear(far, never))
}

func TestOnlyTheStoreIsReachableOutside(t *testing.T) {
	t.Parallel()
	object := strings.Repeat("0123456789abcdef", 1<<20)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}))
	defer store.Close()
	s := start(t, lab.Config{Worker: lab.Command{Env: []string{"AWS_ENDPOINT_URL_S3=" + store.URL}}})
	for _, p := range []*puppet{s.worker(), s.server(identity.Coordinator, 0).puppet} {
		client := http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Control: p.swap(nil)}).DialContext}}
		answer, err := client.Post(p.do("getenv AWS_ENDPOINT_URL_S3"), "", strings.NewReader(object))
		check(t, err)
		echo, err := io.ReadAll(answer.Body)
		check(t, errors.Join(err, answer.Body.Close()))
		if string(echo) != object {
			t.Errorf("%d bytes went to the store and %d others came back", len(object), len(echo))
		}
		if _, err := p.dial(0, netip.MustParseAddrPort("203.0.113.1:80"), soon, nil); !errors.Is(err, syscall.ENETUNREACH) {
			t.Errorf("a connection to the outside got %v, want no route", err)
		}
	}
}

func TestAStoreWithTLSIsReachedThroughATunnel(t *testing.T) {
	t.Parallel()
	store := httptest.NewTLSServer(http.NotFoundHandler())
	defer store.Close()
	s := start(t, lab.Config{Worker: lab.Command{Env: []string{"AWS_ENDPOINT_URL_S3=" + store.URL}}})
	for _, p := range []*puppet{s.worker(), s.worker()} { // The first one's connection starts the tunnel's process.
		tunnel, err := url.Parse(p.do("getenv HTTPS_PROXY"))
		check(t, err)
		transport := store.Client().Transport.(*http.Transport).Clone()
		transport.Proxy, transport.DialContext = http.ProxyURL(tunnel), (&net.Dialer{Control: p.swap(nil)}).DialContext
		answer, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Get(store.URL)
		check(t, err)
		check(t, answer.Body.Close())
		if answer.StatusCode != http.StatusNotFound {
			t.Errorf("the store's answer came as %s", answer.Status)
		}
	}
}

func TestAStoreThatAProfileNamesIsReachable(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	config := t.TempDir() + "/config"
	check(t, os.WriteFile(config, []byte("[profile ours]\nendpoint_url = "+store.URL+"\n"), 0o666))
	for name, value := range map[string]string{"CONFIG_FILE": config, "PROFILE": "ours", "ENDPOINT_URL": "", "ENDPOINT_URL_S3": ""} {
		t.Setenv("AWS_"+name, value)
	}
	p := start(t, lab.Config{}).worker()
	client := http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Control: p.swap(nil)}).DialContext}}
	answer, err := client.Get(p.do("getenv AWS_ENDPOINT_URL_S3"))
	check(t, err)
	check(t, answer.Body.Close())
}

// pour returns how long it takes to send n bytes.
func pour(t testing.TB, from, to net.Conn, n int64) time.Duration {
	t.Helper()
	began := time.Now()
	go func() {
		for block, sent := make([]byte, 1<<18), int64(0); sent < n; sent += int64(len(block)) {
			_, _ = from.Write(block[:min(int64(len(block)), n-sent)])
		}
	}()
	check(t, to.SetReadDeadline(began.Add(soon)))
	for block, left := make([]byte, 1<<18), n; left > 0; {
		got, err := to.Read(block)
		check(t, err)
		left -= int64(got)
	}
	return time.Since(began)
}

func TestALinkIsCappedEachWay(t *testing.T) {
	t.Parallel()
	const rate = 4 << 20
	s := start(t, lab.Config{LinkRate: rate})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	for way, took := range map[string]time.Duration{"out": pour(t, near, far, rate/2), "in": pour(t, far, near, rate/2)} {
		if took < 450*time.Millisecond {
			t.Errorf("half a second's worth went %s in %s", way, took)
		}
	}
}

func TestTheRelaysShareOneMachinesLink(t *testing.T) {
	t.Parallel()
	const rate = 2 << 20
	s := start(t, lab.Config{RelayRate: rate})
	var toRelay, fromRelay [2]net.Conn
	for n := range toRelay {
		toRelay[n], fromRelay[n] = s.worker().call(0, s.server(identity.Relay, n))
	}
	for way, ends := range map[string][2][2]net.Conn{"in": {toRelay, fromRelay}, "out": {fromRelay, toRelay}} {
		began := time.Now()
		var both sync.WaitGroup
		for n := range toRelay {
			both.Go(func() { pour(t, ends[0][n], ends[1][n], rate/2) })
		}
		if both.Wait(); time.Since(began) < 850*time.Millisecond {
			t.Errorf("a second's worth for two relays went %s in %s", way, time.Since(began))
		}
	}
	near, far := s.worker().call(0, s.server(identity.Coordinator, 0))
	pour(t, far, near, 64<<20) // more than that link would carry before pour gave up
}

func TestALinkCarriesItsBurstEachWayBeforeItsCapHolds(t *testing.T) {
	t.Parallel()
	// At the cap, the burst would take twice as long as pour waits.
	const rate, burst = 256 << 10, 10 << 20
	s := start(t, lab.Config{LinkRate: rate, LinkBurst: burst})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
		took := pour(t, ends[0], ends[1], burst)
		if took < 2*time.Second {
			t.Errorf("the burst took %s, which is more than 16 times the rate", took)
		}
		// The bucket has been filling meanwhile.
		more := int64(rate * (took.Seconds() + 1))
		if took := pour(t, ends[0], ends[1], more); took < 800*time.Millisecond {
			t.Errorf("a second's worth beyond the burst took %s", took)
		}
	}
}

func TestALinkInStepsPassesNothingBetweenThem(t *testing.T) {
	t.Parallel()
	const rate, step, steps = 2 << 20, 200 * time.Millisecond, 10
	const each = rate / int64(time.Second/step)
	s := start(t, lab.Config{LinkRate: rate, LinkStep: step})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
		go func() { _, _ = ends[0].Write(make([]byte, steps*each)) }()
		began, silences, block := time.Now(), 0, make([]byte, 1<<18)
		check(t, ends[1].SetReadDeadline(began.Add(soon)))
		for left := steps * each; left > 0; {
			before := time.Now()
			got, err := ends[1].Read(block)
			check(t, err)
			left -= int64(got)
			if time.Since(before) > step/3 { // An even link brings the largest packet in a sixth of a step.
				silences++
			}
		}
		if took := time.Since(began); took < (steps-2)*step || silences < steps/2 {
			t.Errorf("the bytes of %d steps took %s, with %d silences", steps, took, silences)
		}
	}
}

func TestALinkInStepsCarriesItsBurstFirst(t *testing.T) {
	t.Parallel()
	// At the cap, the burst would take twice as long as pour waits.
	const rate, burst = 256 << 10, 10 << 20
	s := start(t, lab.Config{LinkRate: rate, LinkBurst: burst, LinkStep: 100 * time.Millisecond})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	more := int64(rate * (pour(t, near, far, burst).Seconds() + 2))
	if took := pour(t, near, far, more); took < time.Second {
		t.Errorf("two seconds' worth beyond the burst took %s", took)
	}
}

func TestStepsNeedARateAndAFittingLength(t *testing.T) {
	t.Parallel()
	for rate, step := range map[int64]time.Duration{0: time.Second, 1e6: time.Microsecond, 2e6: time.Hour, 3e6: -time.Second} {
		if (lab.Config{LinkRate: rate, LinkStep: step}).Check() == nil {
			t.Errorf("steps of %s were allowed at %d bytes a second", step, rate)
		}
	}
}

func TestABurstNeedsARate(t *testing.T) {
	t.Parallel()
	for _, rate := range []int64{0, 1000} {
		if (lab.Config{LinkRate: rate, LinkBurst: 300 << 20}).Check() == nil {
			t.Errorf("a burst was allowed at %d bytes a second", rate)
		}
	}
}

func TestWorkersWithTheLinkLocalAddressReachOnlyThemselvesByIt(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{NAT: "cone+link-local", WorkersPerNAT: 2})
	rendezvous, a, b, c := s.server(identity.Rendezvous, 0), s.worker(), s.worker(), s.worker()
	own := func(p *puppet) netip.Addr {
		near, _ := p.call(0, rendezvous)
		return near.LocalAddr().(*net.TCPAddr).AddrPort().Addr()
	}
	atA, atB, atC := a.register(rendezvous), b.register(rendezvous), c.register(rendezvous)
	if !own(a).IsLinkLocalUnicast() || own(a) != own(b) || atA.Addr() != atB.Addr() {
		t.Fatalf("two workers have %s at %s, and %s at %s", own(a), atA, own(b), atB)
	}
	b.listen(anyAddress)
	if _, err := a.dial(0, netip.AddrPortFrom(own(b), punchPort), soon, nil); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a connection to a neighbour's address got %v, want the worker's own refusal", err)
	}
	endA, endC, err := punch(a, c, atA, atC, soon)
	check(t, err)
	check(t, errors.Join(pass(endA, endC, soon), pass(endC, endA, soon)))
}
