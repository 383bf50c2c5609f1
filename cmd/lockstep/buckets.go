package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lockstep/store"
)

const unsignedFlag, requesterPaysFlag = "unsigned-bucket", "requester-pays-bucket"

// addBucketFlags is for every command that reads a store. Both are off by default: see lockstep.Job.UnsignedBuckets.
func addBucketFlags(flags *pflag.FlagSet, unsigned, requesterPays *[]string) {
	flags.StringSliceVar(unsigned, unsignedFlag, nil, "read the public buckets of these `names` without credentials")
	flags.StringSliceVar(requesterPays, requesterPaysFlag, nil, "agree to pay for reading the buckets of these `names`")
}

// useBucketFlags has them hold for all that the command reads itself.
func useBucketFlags(cmd *cobra.Command) error {
	var access store.Access
	access.Unsigned, _ = cmd.Flags().GetStringSlice(unsignedFlag) // Some commands have no such flags.
	access.RequesterPays, _ = cmd.Flags().GetStringSlice(requesterPaysFlag)
	store.ClientOf(cmd.Context()).SetAccess(access)
	return access.Check()
}
