//go:build linux

package lab

import (
	"errors"
	"net"
	"net/http"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab/forward"
)

// A store proxy is a listener inside the lab that forwards connections to the
// store. It runs in processes of its own, since each connection takes two
// descriptors, and those of a thousand workers are about all that one process may hold.
const (
	tcpProxyPart   = "tcp-proxy"   // forwards to one host and port
	httpsProxyPart = "https-proxy" // tunnels to AWS, and to one more domain

	workersPerProxyProcess = 400
)

// storeProxy returns the address of the proxy to a target, and starts it if there is none yet.
func (sv *supervisor) storeProxy(kind, target string) (string, error) {
	if address := sv.storeProxies[kind+target]; address != "" {
		return address, nil
	}
	l, err := sv.network.Listen()
	if err != nil {
		return "", err
	}
	defer l.Close()
	socket, err := l.(*net.TCPListener).File()
	if err != nil {
		return "", err
	}
	if kind == tcpProxyPart {
		err = sv.startProxy(kind, target, socket)
	} else { // Every lab has this one, and a job on directories never connects to it.
		go func() {
			awaitConnection(socket)
			logError("forwarding to the store", sv.startProxy(kind, target, socket))
		}()
	}
	if err != nil {
		return "", err
	}
	sv.storeProxies[kind+target] = l.Addr().String()
	return l.Addr().String(), nil
}

// awaitConnection returns once a listening socket has one to accept.
func awaitConnection(socket *os.File) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(socket.Fd()), Events: unix.POLLIN}}, -1)
	}
}

// startProxy starts the processes that serve a listening socket, and closes that.
func (sv *supervisor) startProxy(kind, target string, socket *os.File) error {
	defer socket.Close()
	self, fd := Command{Args: []string{"lab", kind, target}}, socket.Fd()
	if err := self.resolve(); err != nil {
		return err
	}
	for range 1 + sv.config.Workers/workersPerProxyProcess {
		p := &process{}
		if err := sv.start(p, self, []string{partVariable + "=" + kind}, fd); err != nil {
			return err
		}
		go sv.watch(p)
	}
	return nil
}

// serveStoreProxy serves the listener that this process was started with.
func serveStoreProxy(kind, target string) error {
	l, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	if kind == tcpProxyPart {
		return forward.To(l, target)
	}
	server := http.Server{ReadHeaderTimeout: httpTimeout, Handler: forward.Tunnel(func(host string) bool {
		return strings.HasSuffix(host, ".amazonaws.com") || target != "" && strings.HasSuffix("."+host, "."+target)
	})}
	return server.Serve(l)
}
