package request

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lockstep/store/contract"
)

const jumboPacket = 8961

// receiveBuffers returns those of the connections of a call's two tries, on a link of 6 Mbit/s whose packets
// have so many bytes. For zero they are loopback's.
func receiveBuffers(t *testing.T, packet int) (first, repeated int) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, packet) })
	}}
	l, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client := NewClient(contract.Limits{LinkRate: 6e6 / 8})
	client.roundTrip.Store(1) // A busy machine must not make the store seem far.
	c := Call[int]{Kind: client.Reading, Try: func(ctx context.Context, _ *Watch) (size int, err error) {
		conn, err := client.dial(ctx, "tcp4", l.Addr().String())
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		socket, err := conn.(*connection).Conn.(*net.TCPConn).SyscallConn()
		if err != nil {
			return 0, err
		}
		controlErr := socket.Control(func(fd uintptr) { size, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
		return size, errors.Join(controlErr, err)
	}}
	try := func(earlier int) int {
		size, err := c.send(context.WithValue(t.Context(), earlierTriesKey{}, earlier), &Watch{kind: c.Kind, Cancel: func(error) {}})
		if err != nil {
			t.Fatal(err)
		}
		return size
	}
	return try(0), try(1)
}

func TestASlowLinksDownloadsFitItsQueueTogether(t *testing.T) {
	// These are a worker's connections on such a link, and the shortest queue in the lab.
	const connections, queue = 6, 128 << 10
	for _, packet := range []int{1460, jumboPacket} {
		if size, _ := receiveBuffers(t, packet); connections*size > queue || size < 2*packet {
			t.Errorf("with packets of %d bytes, each download may have %d in flight", packet, size)
		}
	}
}

// TCP learns of a loss without a timeout only if three packets arrive after it.
func TestARepeatedTryHasEnoughPacketsInFlightToNoticeALoss(t *testing.T) {
	if _, size := receiveBuffers(t, jumboPacket); size < 4*jumboPacket {
		t.Errorf("it may have %d bytes in flight", size)
	}
}

func TestAReceiveBufferHoldsLoopbacksLargestPacket(t *testing.T) {
	if size, _ := receiveBuffers(t, 0); size < 64<<10 {
		t.Errorf("it has %d bytes", size)
	}
}

func TestOnlyALongDownloadHasAsMuchInFlightAsSeveralParts(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	receiveBuffer := func(size int64) int {
		client := NewClient(contract.Limits{LinkRate: 100e6 / 8})
		client.roundTrip.Store(1)
		var dialed net.Conn
		transport := server.Client().Transport.(*http.Transport).Clone()
		transport.DialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			dialed, err = client.dial(ctx, network, address)
			return dialed, err
		}
		defer transport.CloseIdleConnections()
		c := Call[int]{Kind: client.Reading, Size: size, Try: func(ctx context.Context, _ *Watch) (buffer int, err error) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			response, err := transport.RoundTrip(request)
			if err != nil {
				return 0, err
			}
			defer response.Body.Close()
			dialed.(*connection).control(func(fd uintptr) { buffer, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
			return buffer, err
		}}
		buffer, err := c.send(t.Context(), &Watch{kind: c.Kind, Cancel: func(error) {}})
		if err != nil {
			t.Fatal(err)
		}
		return buffer
	}
	if short, long := receiveBuffer(SmallestPart-1), receiveBuffer(SmallestPart); long < 2*short {
		t.Errorf("a short download has %d bytes, and a long one %d", short, long)
	}
}
