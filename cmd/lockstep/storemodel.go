package main

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"lockstep/internal/lab"
)

func storeModelCommand() *cobra.Command {
	var c lab.StoreModelConfig
	cmd := &cobra.Command{
		Use:   "store-model --server URL",
		Short: "Make an S3 server as slow as S3 is reported to be",
		Long: `Stand before an S3 server and add S3's waits, its slow requests, the rate of a
connection and the limits of a prefix, as --cloud aws does. Any client can use it:
set AWS_ENDPOINT_URL_S3 to the URL that it prints. When it is stopped, it prints
how many requests it served and refused, as JSON. See docs/lab.md.`,
		Example: "  lockstep store-model --server http://127.0.0.1:7070 --listen 127.0.0.1:7071",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !(c.LimitShare > 0) {
				return refusal{errors.New("--limit-share must be above 0, or inf for no limit")}
			}
			model, err := lab.StartStoreModel(c)
			if err != nil {
				return refusal{err}
			}
			defer model.Close()
			fmt.Fprintln(cmd.OutOrStdout(), model.Endpoint)
			<-cmd.Context().Done()
			return model.WriteTotals(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&c.Server, "server", "", "the S3 server's http:// `URL`")
	flags.TextVar(&c.Listen, "listen", netip.MustParseAddrPort("127.0.0.1:0"), "the `address:port` to answer at; port 0 is any that is free")
	flags.IntVar(&c.Workers, "workers", 1000, "how many workers to expect at once, which sets the number of processes")
	// Off by default: see lab.StoreModelConfig.LimitShare.
	flags.Float64Var(&c.LimitShare, "limit-share", 1, "the `share` of a prefix's requests that a bucket takes, as in 0.016, or inf for no limit")
	// Off by default: see lab.StoreModelConfig.RefusedShare.
	flags.Float64Var(&c.RefusedShare, "refuse", 0, "answer this `share` of all requests with 503, as in 0.02")
	require(cmd, "server")
	return cmd
}
