package main

import (
	"github.com/spf13/cobra"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lockstep",
		Short: "Exact joins of large Parquet tables on short-lived workers behind NAT",
		Long: `Lockstep runs bulk-synchronous programs, an exact Parquet join first of all, on
function workers that accept no connections. The workers punch through their
NATs to exchange rows directly, and a worker that dies is replaced.

Any flag may come from the environment instead: --link-rate is LOCKSTEP_LINK_RATE.
Exit status: 0 done, 1 failed, 2 refused: nothing began, and trying again cannot help.`,
		Example: `  lockstep gen --out data --variants 2000000 --samples 300000
  lockstep join --left data/variants --right data/samples --on sample_id --out joined
  lockstep verify --left data/variants --right data/samples --on sample_id --out joined`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String(envFileFlag, "", "take more of the environment, such as LOCKSTEP_SECRET, from this `file` of NAME=value lines; a # comment, and one pair of quotes around a value, are dropped")
	useSections(root)

	// Jobs.
	root.AddCommand(joinCommand(), sqlCommand(), runCommand(), deployCommand(), statusCommand(), reportCommand(), doctorCommand(), benchCommand())

	// Test data.
	root.AddCommand(genCommand(), verifyCommand())

	// Services.
	root.AddCommand(rendezvousCommand(), relayCommand())
	root.AddCommand(roleCommands()...)
	root.AddCommand(holdPlaceCommand())

	// The lab.
	root.AddCommand(labHostCommand(), storeModelCommand())

	dropNothing(root)
	return root
}
