package worker

import (
	"crypto/tls"
	"net"
	"testing"

	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

func TestASealsChannelHasNilOnlyOnceTheCoordinatorHasIt(t *testing.T) {
	listener := it.Must(net.Listen("tcp", it.AnyPort))
	defer listener.Close()
	tcp := it.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	_ = tcp.Close()
	attempt := wire.Attempt{Round: 2}
	r := roundOf(t, tempStore(t), control.Start{Attempt: attempt})
	r.w.client = &coordinatorClient{conn: &controlConn{tcp: tcp, tls: tls.Client(tcp, &tls.Config{ServerName: "cut off"})}}

	first, second := r.Seal(nil, nil), r.Seal(nil, nil)
	r.sealing.Wait()
	if r.hear(control.Down{Receipt: control.Receipt{Attempt: wire.Attempt{Round: 1}, Seals: 2}}); len(first) > 0 {
		t.Fatalf("with no receipt, the channel has %v", <-first)
	}
	r.hear(control.Down{Receipt: control.Receipt{Attempt: attempt, Seals: 1}})
	r.cancel()
	if confirmed, other := <-first, <-second; confirmed != nil || other == nil {
		t.Errorf("after a receipt for one, the channels have %v and %v", confirmed, other)
	}
}
