package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/net/listener"
	"lockstep/internal/net/relay"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/platform/role"
	"lockstep/internal/proto/identity"
)

func rendezvousCommand() *cobra.Command {
	var (
		s       service
		relays  []string
		options rendezvous.Options
	)
	cmd := &cobra.Command{
		Use:   "rendezvous --listen ADDR[,ADDR2]",
		Short: "Serve workers the addresses of their peers",
		Long: `Tell workers how they look from outside and where their peers are, for any
number of jobs. It keeps nothing, so it can be restarted at any time.

Workers compare how two addresses see them to learn their kind of NAT. Both must
be open to them; given one, the second is a free port on the same host.
The deployment's secret is read from ` + identity.SecretVariable + `.`,
		Example: "  lockstep rendezvous --listen :7400,:7401 --relays 203.0.113.7:7402 --metrics 127.0.0.1:9400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := identity.FromEnvironment()
			if err != nil {
				return refusal{err}
			}
			options.RelayNames = relays
			options.Relays, err = role.Resolve(relays...)
			if err != nil {
				return refusal{fmt.Errorf("--relays: %w", err)}
			}
			if host, _, err := net.SplitHostPort(s.listen[0]); err == nil && len(s.listen) == 1 {
				s.listen = append(s.listen, net.JoinHostPort(host, "0"))
			}
			server, err := rendezvous.New(authority, options)
			if err != nil {
				return err
			}
			s.gauge("jobs", "Jobs with a worker connected.", func() int64 { return server.Stats().Jobs })
			s.gauge("workers", "Workers connected.", func() int64 { return server.Stats().Workers })
			s.counter("messages", "Messages taken in and sent.", func() int64 { return server.Stats().Messages })
			s.counter("shed", "Workers told to come back later.", func() int64 { return server.Stats().Shed })
			s.counter("refused", "Connections without a worker's certificate.", func() int64 { return server.Stats().Refused })
			return s.run(cmd.Context(), server.Serve)
		},
	}
	s.addFlags(cmd)
	// Off by default: see rendezvous.Options.Relays.
	cmd.Flags().StringSliceVar(&relays, "relays", nil, "addresses of the relays that workers may use; workers resolve names for themselves")
	cmd.Flags().IntVar(&options.MaxWorkers, "max-workers", 0, "workers to serve at once (default: as many as descriptors allow)")
	return cmd
}

func relayCommand() *cobra.Command {
	var s service
	cmd := &cobra.Command{
		Use:   "relay --listen ADDR",
		Short: "Carry traffic between workers that nothing else can join",
		Long: `Carry traffic between workers that can neither punch a link nor be forwarded
by another worker. The traffic is encrypted from worker to worker. For more
capacity run more relays, and name them all in the rendezvous's --relays.
The deployment's secret is read from ` + identity.SecretVariable + `.`,
		Example: "  lockstep relay --listen :7402 --metrics 127.0.0.1:9402",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := identity.FromEnvironment()
			if err != nil {
				return refusal{err}
			}
			server, err := relay.New(authority)
			if err != nil {
				return err
			}
			s.gauge("workers", "Workers connected.", func() int64 { return server.Stats().Workers })
			s.counter("bytes", "Bytes carried.", func() int64 { return server.Stats().Bytes })
			s.counter("refused", "Connections without a worker's certificate.", func() int64 { return server.Stats().Refused })
			return s.run(cmd.Context(), server.Serve)
		},
	}
	s.addFlags(cmd)
	return cmd
}

// service is what the rendezvous and the relay commands share.
type service struct {
	name, metrics string
	listen        []string
	collectors    []prometheus.Collector
}

func (s *service) addFlags(cmd *cobra.Command) {
	s.name = cmd.Name()
	cmd.Flags().StringSliceVar(&s.listen, "listen", nil, "addresses to serve workers on")
	// It is off because it opens one more port. Turn it on for a service that runs for long and is monitored.
	cmd.Flags().StringVar(&s.metrics, "metrics", "", "address to serve Prometheus metrics on, at /metrics")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if len(s.listen) == 0 {
			return refusal{errors.New("--listen is required")}
		}
		return nil
	}
}

func (s *service) gauge(name, help string, value func() int64) {
	opts := prometheus.GaugeOpts{Namespace: "lockstep", Subsystem: s.name, Name: name, Help: help}
	s.collectors = append(s.collectors, prometheus.NewGaugeFunc(opts, func() float64 { return float64(value()) }))
}

func (s *service) counter(name, help string, value func() int64) {
	opts := prometheus.CounterOpts{Namespace: "lockstep", Subsystem: s.name, Name: name + "_total", Help: help}
	s.collectors = append(s.collectors, prometheus.NewCounterFunc(opts, func() float64 { return float64(value()) }))
}

func (s *service) run(ctx context.Context, serve func(context.Context, ...net.Listener) error) error {
	listeners, err := role.Listen(s.listen)
	if err != nil {
		return refusal{err}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve(ctx, listeners...) })
	if s.metrics != "" {
		group.Go(func() error { return s.serveMetrics(ctx) })
	}
	return group.Wait()
}

func (s *service) serveMetrics(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(s.collectors...)
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	port, err := net.Listen("tcp", s.metrics)
	if err != nil {
		return fmt.Errorf("--metrics: %w", err)
	}
	const timeout = 10 * time.Second
	server := &http.Server{Handler: mux, ReadTimeout: timeout, WriteTimeout: timeout}
	server.SetKeepAlivesEnabled(false)
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener.Anonymous(port)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("--metrics: %w", err)
	}
	return nil
}
