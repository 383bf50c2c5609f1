package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/site"
	"lockstep/internal/limits"
	"lockstep/internal/platform/role"
	"lockstep/internal/proto/identity"
)

func labHostCommand() *cobra.Command {
	c := labFlags{Config: lab.Config{Memory: limits.DefaultMemory, Worker: lab.Command{Args: []string{string(identity.Worker)}}}}
	var listen, ports, events string
	var hosts int
	cmd := &cobra.Command{
		Use:   "lab-host",
		Short: "Run workers on this machine, as one host of a lab that spans machines",
		Long: `A lab host answers Lambda's Invoke call, for callers that hold LOCKSTEP_SECRET,
and runs each worker behind a NAT whose public address is the machine's own. It
serves any number of jobs until it is stopped. It needs root. Workers get its
environment, so that is where the AWS settings for the store go.`,
		Example: `  lockstep lab-host --env-file lab.env --listen 10.0.0.5:7100 --workers 16 --events workers.jsonl
  lockstep join --env-file lab.env --hosts 10.0.0.5:7100,10.0.0.6:7100 --workers 32 ...`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if c.Memory == 0 || c.Workers < 1 || hosts < 1 {
				return refusal{errors.New("--memory, --workers and --host-count must be above 0")}
			}
			c.MultiHost, err = parseMultiHost(listen, ports)
			if err != nil {
				return refusal{err}
			}
			if c.faults != "" {
				c.Faults, err = fault.Load(c.faults)
			}
			if err != nil {
				return refusal{err}
			}
			c.Secret, c.Events, c.Stderr = os.Getenv(identity.SecretVariable), cmd.OutOrStdout(), cmd.ErrOrStderr()
			if events != "" {
				file, err := os.OpenFile(events, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
				if err != nil {
					return refusal{err}
				}
				defer file.Close()
				c.Events = file
			}
			if c.Cloud {
				env, stop, err := site.ModelStore(lab.StoreModelConfig{Workers: c.Workers, LimitShare: 1 / float64(hosts), Seed: c.Faults.Seed}, c.Stderr)
				if err != nil {
					return refusal{err}
				}
				defer stop()
				c.Worker.Env = env
			}
			l, err := lab.Start(c.Config)
			if err != nil {
				return refusal{err}
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "The lab host is ready at %s.\n", l.Platform().Endpoints[0])
			select {
			case <-cmd.Context().Done():
			case <-l.Done():
			}
			return l.Close()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", "", "the `host:port` to answer at; the host is also the gateways' public address")
	flags.StringVar(&ports, "ports", "10000-16000", "the gateways' external ports, which nothing else on this machine may use")
	flags.IntVar(&c.Workers, "workers", 16, "how many workers to expect at once, which sets their share of the cores and bounds --workers auto")
	flags.IntVar(&hosts, "host-count", 1, "how many hosts the lab has; under --cloud, each gets an equal share of the store's request limits")
	flags.Var((*size)(&c.Memory), "memory", "a worker's memory")
	flags.StringVar(&c.Worker.Path, "executable", "", "the `program` that workers run (default: this one)")
	flags.StringVar(&events, "events", "", "append the workers' events to this `file` (default: standard output)")
	c.add(flags)
	return cmd
}

func parseMultiHost(listen, ports string) (*lab.MultiHost, error) {
	if listen == "" {
		return nil, errors.New("--listen is needed: this machine's address as the others reach it, and a port")
	}
	at, err := role.Resolve(listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	m := &lab.MultiHost{Listen: at[0]}
	if _, err := fmt.Sscanf(ports, "%d-%d", &m.FirstPort, &m.LastPort); err != nil {
		return nil, fmt.Errorf("--ports is %q, which is not a range such as 10000-16000", ports)
	}
	return m, nil
}
