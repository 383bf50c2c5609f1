//go:build !linux

package lab

import (
	"context"
	"io"
	"net/netip"
	"syscall"

	"lockstep/internal/net/socket"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
)

// Of the lab, only its settings are built for other systems. Starting one fails there.

func Init() {}

func (c Config) Check() error { return c.Faults.Check() }

type Lab struct{}

func Start(Config) (*Lab, error)                    { return nil, socket.Supported() }
func (*Lab) StartService(Service) (*Process, error) { return nil, socket.Supported() }
func (*Lab) Platform() launch.Config                { return launch.Config{} }
func (*Lab) Address(identity.Role, int) netip.Addr  { return netip.Addr{} }
func (*Lab) Done() <-chan struct{}                  { return nil }
func (*Lab) Close() error                           { return nil }

type Process struct{}

func (*Process) Signal(syscall.Signal)             {}
func (*Process) Wait(context.Context) (int, error) { return 0, socket.Supported() }

type StoreModel struct{ Endpoint string }

func StartStoreModel(StoreModelConfig) (*StoreModel, error) { return nil, socket.Supported() }
func (*StoreModel) WriteTotals(io.Writer) error             { return socket.Supported() }
func (*StoreModel) Close()                                  {}
