//go:build linux

package lab

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"syscall"

	"lockstep/internal/lab/network"
	"lockstep/internal/lab/s3model"
)

const (
	storeModelPart = "store-model"
	// A worker's connections to the store take two descriptors each, and a process may be allowed only 20,000.
	workersPerModelProcess = 150
)

// StoreModel is package s3model's proxy, running in child processes that share
// a listener and their counts of requests. They end when this process does.
type StoreModel struct {
	// Endpoint is the URL to use in place of the server's.
	Endpoint string

	processes []*exec.Cmd
	counts    *s3model.Counts
}

// StartStoreModel starts a proxy, which runs until Close. Like Start, it needs Init.
func StartStoreModel(c StoreModelConfig) (*StoreModel, error) {
	server, err := url.Parse(c.Server)
	if err != nil || server.Scheme != "http" || server.Host == "" {
		return nil, errors.New("the model of S3 stands only before a server at an http:// URL") // The URL may hold a password.
	}
	model := s3model.AWS().WithLimitShare(cmp.Or(c.LimitShare, 1))
	model.RefusedShare, model.Seed = c.RefusedShare, c.Seed
	l, err := network.Listen(c.Listen)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	socket, err := l.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	counts, err := s3model.NewCountsFile()
	if err != nil {
		return nil, err
	}
	defer counts.Close()
	m := &StoreModel{Endpoint: "http://" + l.Addr().String()}
	m.counts, err = s3model.ShareCounts(counts)
	if err != nil {
		return nil, err
	}
	for range 1 + c.Workers/workersPerModelProcess {
		if err := m.startProcess(net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), "80")), model, socket, counts); err != nil {
			m.Close()
			return nil, fmt.Errorf("cannot start the model of S3: %w", err)
		}
	}
	return m, nil
}

func (m *StoreModel) startProcess(server string, model s3model.Model, files ...*os.File) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	figures, err := json.Marshal(model)
	if err != nil {
		return err
	}
	cmd := &exec.Cmd{
		Path: self, Args: []string{processName, "lab", storeModelPart, server, string(figures)},
		Env: append(os.Environ(), partVariable+"="+storeModelPart), Stderr: os.Stderr, ExtraFiles: files,
		// An interrupted job still needs its store, so the terminal's Ctrl-C must not reach this.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	m.processes = append(m.processes, cmd)
	return nil
}

// WriteTotals writes how many requests the proxy has had, as a line of JSON.
func (m *StoreModel) WriteTotals(w io.Writer) error {
	return json.NewEncoder(w).Encode(m.counts.Totals())
}

// Close ends the proxy. Requests that are still waiting never take effect.
func (m *StoreModel) Close() {
	for _, cmd := range m.processes {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
}

// serveStoreModel is one process of a StoreModel. It ends when its standard input does.
func serveStoreModel(server, figures string) error {
	var model s3model.Model
	if err := json.Unmarshal([]byte(figures), &model); err != nil {
		return err
	}
	l, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	counts, err := s3model.ShareCounts(os.NewFile(4, "counts"))
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	proxy := s3model.Proxy{Model: model, Server: server, Counts: counts}
	return proxy.Serve(l)
}
