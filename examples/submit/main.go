// Submit joins two tables from Go, without the lockstep command. It first asks
// what the join would take, and does not run one that would cost over a dollar.
//
//	go run ./examples/submit data/variants data/samples sample_id joined
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"

	"lockstep"
	"lockstep/join"
	"lockstep/lab"
)

const budget = 1.00 // dollars

func main() {
	// The job starts this executable again, as its workers and its services.
	lab.Serve(join.Program)

	if len(os.Args) != 5 {
		log.Fatal("usage: submit LEFT RIGHT KEY OUT")
	}
	if err := run(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func run(left, right, key, out string) error {
	// After Ctrl-C, the same command resumes the job.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	args := join.Args{Left: left, Right: right, On: []string{key}}
	// For AWS, the platform is lockstep.Lambda{Function: "lockstep-worker", ...}.
	job := lockstep.Job{Out: out, Spares: lockstep.AutoSpares, Platform: lab.Local{}, Progress: os.Stderr}

	planned, err := join.DryRun(ctx, args, job)
	if err != nil {
		return err
	}
	if cost := planned.Estimate.LambdaDollars + planned.Estimate.S3Dollars; cost > budget {
		return fmt.Errorf("the join would cost about $%.2f", cost)
	}
	result, err := join.Run(ctx, args, job)
	if err != nil {
		return err
	}
	fmt.Printf("%d rows on %d workers in %.1f s; the estimate was %.1f s\n",
		result.RowsOut, result.Workers, result.WallSeconds, planned.Estimate.Seconds)
	return nil
}
