package coordinator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// liveJob is a job of two ranks with real coordinators. The test plays the workers.
type liveJob struct {
	it.Deployment
	t        *testing.T
	out      string
	plan     joblog.Plan
	job      wire.Job // zero until a worker is launched
	address  string
	launched chan control.Invocation
	reports  chan *report.Report
	// adjust, if set, changes each coordinator before it starts, and interrupt stops the last.
	adjust    func(*Coordinator)
	interrupt context.CancelFunc
}

func newLiveJob(t *testing.T) *liveJob {
	return &liveJob{Deployment: it.New(), t: t, out: t.TempDir()}
}

// startCoordinator starts a coordinator, which takes over if there was one before.
func (g *liveJob) startCoordinator() *liveJob {
	listener := it.Must(net.Listen("tcp4", it.AnyPort))
	launched, reports := make(chan control.Invocation, 100), make(chan *report.Report, 1)
	c := Coordinator{
		Config:    Config{Settings: control.Settings{Out: g.out, Ranks: 2}, Takeover: g.address != "", Job: g.job},
		Authority: g.Authority, Events: event.NewRecorder(io.Discard, ""), Listener: listener,
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) {
			return &g.plan, nil
		},
		Launch: func(_ context.Context, _ wire.Rank, payload []byte) error {
			var invocation control.Invocation
			err := json.Unmarshal(payload, &invocation)
			launched <- invocation
			return err
		},
	}
	g.address, g.launched, g.reports = listener.Addr().String(), launched, reports
	if g.adjust != nil {
		g.adjust(&c)
	}
	ctx, interrupt := context.WithCancel(g.t.Context())
	g.interrupt = interrupt
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r, _ := c.Run(ctx)
		reports <- r
	}()
	g.t.Cleanup(func() { <-ended })
	return g
}

// fakeWorker is the state of a worker that the test plays.
type fakeWorker struct {
	hello      control.Hello
	credential *identity.Credential
	conn       *tls.Conn
}

// applicant returns the next worker that is launched.
func (g *liveJob) applicant() fakeWorker {
	in := it.Await(g.t, g.launched)
	g.job = in.Job
	return fakeWorker{hello: control.Hello{Ticket: in.Ticket, Version: wire.Version}, credential: it.Must(identity.NewApplicant(in.Root))}
}

// welcomed sends p's hello, and reports whether that got it the rank.
func (g *liveJob) welcomed(p *fakeWorker) bool {
	p.conn = it.Dial(g.t, g.address, p.credential)
	_ = wire.WriteMessage(p.conn, p.hello)
	var down control.Down
	if wire.ReadMessage(p.conn, control.MaxMessage, &down) != nil || down.Welcome == nil {
		return false
	}
	p.credential.Certificate = down.Welcome.Certificate
	return true
}

func (g *liveJob) admit() fakeWorker {
	g.t.Helper()
	p := g.applicant()
	if !g.welcomed(&p) {
		g.t.Fatal("a new worker got no rank")
	}
	return p
}

// await returns the first message to p that is wanted.
func (p fakeWorker) await(t *testing.T, wanted func(control.Down) bool) control.Down {
	t.Helper()
	for {
		var down control.Down
		if err := wire.ReadMessage(p.conn, control.MaxMessage, &down); err != nil || down.Dismiss != "" {
			t.Fatalf("rank %d lost its connection: %v %s", p.hello.Rank, err, down.Dismiss)
		}
		if wanted(down) {
			return down
		}
	}
}

func TestOnlyATicketOfThisJobAndRankGetsARank(t *testing.T) {
	g, foreign := newLiveJob(t).startCoordinator(), it.New()
	genuine := g.applicant()
	ticket := genuine.hello.Ticket
	certify := func(p *fakeWorker, d it.Deployment, job wire.Job, i wire.Incarnation) {
		p.credential = d.Worker(job, ticket.Rank, i)
		p.credential.Root = g.Root()
	}
	for name, spoil := range map[string]func(*fakeWorker){
		"no ticket":                    func(p *fakeWorker) { p.hello.Signature = nil },
		"another rank's ticket":        func(p *fakeWorker) { p.hello.Rank = 1 - ticket.Rank },
		"another incarnation's ticket": func(p *fakeWorker) { p.hello.Incarnation++ },
		"another job's ticket": func(p *fakeWorker) {
			p.hello.Signature = ticketSignature(g.Authority, control.Ticket{Job: ticket.Job + 1, Peer: ticket.Peer}, 0)
		},
		"another deployment's ticket":       func(p *fakeWorker) { p.hello.Signature = ticketSignature(foreign.Authority, ticket, 0) },
		"no key":                            func(p *fakeWorker) { p.credential = &identity.Credential{Root: g.Root()} },
		"another job's certificate":         func(p *fakeWorker) { certify(p, g.Deployment, ticket.Job+1, ticket.Incarnation) },
		"another incarnation's certificate": func(p *fakeWorker) { certify(p, g.Deployment, ticket.Job, ticket.Incarnation+1) },
		"another deployment's certificate":  func(p *fakeWorker) { certify(p, foreign, ticket.Job, ticket.Incarnation) },
	} {
		p := genuine
		spoil(&p)
		if g.welcomed(&p) {
			t.Errorf("%s got a rank", name)
		}
	}
	for range 2 * spareUnauthenticated {
		idle := it.Must(net.Dial("tcp", g.address))
		defer idle.Close()
	}
	if !g.welcomed(&genuine) {
		t.Error("the right ticket got none, behind a crowd of idle connections")
	}
}

func TestATicketAndTheHoldersPublicKeyDoNotTakeItsConnection(t *testing.T) {
	g := newLiveJob(t).startCoordinator()
	holder := g.applicant()
	selfSigned := holder.credential.Certificate
	g.welcomed(&holder)
	for name, certificate := range map[string][]byte{"first": selfSigned, "second": holder.credential.Certificate} {
		thief := fakeWorker{hello: holder.hello, credential: &identity.Credential{Root: g.Root(), Key: identity.NewKey(), Certificate: certificate}}
		if g.welcomed(&thief) {
			t.Errorf("a copy of the holder's %s certificate got its rank", name)
		}
	}
	g.admit()
	holder.await(t, func(down control.Down) bool { return down.Start != nil })
}

func TestAReplacedWorkerCanNeitherReturnNorEvictOthers(t *testing.T) {
	g := newLiveJob(t).startCoordinator()
	replaced, survivor := g.admit(), g.admit()
	_ = replaced.conn.CloseWrite()
	revocations := survivor.await(t, func(down control.Down) bool { return down.Revocations != nil }).Revocations
	survivor.hello.Revocations = revocations

	anew, liar, outdated := replaced, replaced, replaced
	outdated.hello.Version++
	anew.credential = it.Must(identity.NewApplicant(g.Root()))
	liar.hello.Revocations = slices.Clone(revocations)
	liar.hello.Revocations[0].Rank, liar.hello.Revocations[0].Floor = survivor.hello.Rank, survivor.hello.Incarnation+1
	refused := func(when string, workers ...fakeWorker) {
		for i, p := range workers {
			if g.welcomed(&p) {
				t.Errorf("%s, attempt %d got the rank", when, i)
			}
		}
	}
	refused("with its rank vacant", replaced, anew, liar, outdated)
	g.startCoordinator()
	refused("as the first to reach a new coordinator", anew, liar, outdated)
	if !g.welcomed(&survivor) {
		t.Fatal("the survivor lost its rank")
	}
	refused("after the survivor", replaced, anew, liar)
}

func TestAWorkerOfAnotherVersionIsRefusedByName(t *testing.T) {
	g := newLiveJob(t).startCoordinator()
	p := g.applicant()
	p.hello.Version++
	if g.welcomed(&p) {
		t.Fatal("it got a rank")
	}
	if r := it.Await(t, g.reports); r.Status != report.Refused || !strings.Contains(r.Reason, "the worker speaks version") {
		t.Errorf("the job has %s: %s", r.Status, r.Reason)
	}
}

func TestAnEvictedWorkerCannotReturnToAResumedJob(t *testing.T) {
	for name, address := range map[string]string{"first": "", "second": "that of a first, which died before it took over"} {
		g := newLiveJob(t).startCoordinator()
		evicted, survivor := g.admit(), g.admit()
		_ = evicted.conn.CloseWrite()
		survivor.await(t, func(down control.Down) bool { return down.Revocations != nil })
		g.job, g.address = 0, address
		if g.startCoordinator().welcomed(&evicted) {
			t.Errorf("the %s coordinator of the new command gave it its rank back", name)
		}
	}
}

func TestAStrangerCannotMakeTheCoordinatorHoldALargeCertificate(t *testing.T) {
	g := newLiveJob(t).startCoordinator()
	p := g.applicant()
	conn := it.DialWithLongChain(t, g.address, p.credential)
	_ = wire.WriteMessage(conn, p.hello)
	if wire.ReadMessage(conn, control.MaxMessage, new(control.Down)) == nil {
		t.Error("it was read to its end")
	}
}

func TestOnlyAWorkerWithACertificateMaySendALongHello(t *testing.T) {
	const ranks = 1000
	d := it.New()
	s := &server{job: 1, ranks: ranks, authority: d.Authority, driver: &driver{Coordinator: &Coordinator{}, calls: make(chan func(), 1)}}
	address, _ := it.Serve(t, func(ctx context.Context, l ...net.Listener) error { return s.serve(ctx, l, s.handle) }, it.AnyPort)
	hello := control.Hello{Ticket: control.Ticket{Job: s.job, Peer: machine.FirstHolder(0)}}
	hello.Signature = ticketSignature(d.Authority, hello.Ticket, s.run)
	for r := range wire.Rank(ranks) {
		revocation := control.Revocation{Rank: r, Floor: machine.FirstHolder(r).Incarnation, Epoch: 1}
		revocation.Signature = s.revocationSignature(revocation)
		hello.Revocations = append(hello.Revocations, revocation)
	}

	// The length alone must end the connection, since it sets the size of a buffer.
	stranger := it.Dial(t, address, it.Must(identity.NewApplicant(d.Root())))
	_, _ = stranger.Write(it.Must(wire.EncodeMessage(hello))[:4])
	_ = stranger.SetDeadline(time.Now().Add(helloTimeout / 2))
	if _, err := stranger.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the coordinator waits for the rest of a stranger's hello")
	}
	_ = wire.WriteMessage(it.Dial(t, address, d.Worker(s.job, 0, machine.FirstHolder(0).Incarnation)), hello)
	it.Await(t, s.driver.calls)
}

func TestACertificateExpiresWhateverLifeItsWorkerClaims(t *testing.T) {
	g := newLiveJob(t).startCoordinator()
	p := g.applicant()
	p.hello.Lifetime = 1000 * time.Hour
	g.welcomed(&p)
	left := time.Until(it.Must(x509.ParseCertificate(p.credential.Certificate)).NotAfter)
	if left < clockSkew || left > (Config{}).WithDefaults().Lifetime+clockSkew {
		t.Errorf("it is good for %v", left)
	}
}
