package launch

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/python/library"
)

func TestOnlyTheNodeThatWasAskedCanAnswerAndOnlyOverTLS(t *testing.T) {
	authority, port := it.New().Authority, it.Must(net.Listen("tcp4", it.AnyPort))
	defer port.Close()
	send := func(conn net.Conn, version uint64) {
		defer conn.Close()
		_ = json.NewEncoder(conn).Encode(library.Versions{"rates": version})
		_, _ = io.Copy(io.Discard, conn)
	}
	host := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var inquiry Inquiry
		_ = json.NewDecoder(r.Body).Decode(&inquiry)
		dial := func() net.Conn { return it.Must(net.Dial("tcp", inquiry.Coordinator)) }
		earlier := it.Must(authority.Issue(identity.Name{Role: nodeRole}))
		send(dial(), 1)
		send(tls.Client(dial(), earlier.TLS(identity.Only(nodeRole))), 2)
		send(tls.Client(dial(), inquiry.Credential.TLS(identity.Only(nodeRole))), 3)
	}))
	host.TLS = it.Must(authority.Issue(identity.Name{Role: HostRole})).TLS(identity.Only(identity.Coordinator))
	host.StartTLS()
	defer host.Close()
	l := it.Must(New(t.Context(), Config{Function: "f", Endpoints: []string{host.Listener.Addr().String()}}, authority))
	answers := l.AskNode(t.Context(), library.Question{}, authority, port.(*net.TCPListener), port.Addr().String())
	if len(answers) != 1 || answers[0]["rates"] != 3 {
		t.Errorf("got %v", answers)
	}
	defer it.Must(net.Dial("tcp", port.Addr().String())).Close()
	it.Must(port.Accept()).Close() // The port is the coordinator's again.
}
