// Doomed has one piece of work, which ends every worker that takes it. The arguments are "how least". With
// a least of 1, a successor leaves the work, and the next round gives it to the next rank.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"lockstep"
)

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	next := &lockstep.Plan{}
	_, err := fmt.Sscan(string(saved.Args), new(string), &next.Least)
	return next, err
}

var hoard []byte

func step(ctx context.Context, r *lockstep.Round) error {
	if int(r.Rank()) != r.Number()%r.Ranks() {
		return nil
	}
	how, least, _ := strings.Cut(string(r.Args()), " ")
	_, tried, err := r.About(ctx, r.Rank())
	if err != nil || tried != nil && least != "0" {
		return err
	}
	for r.Post([]byte("tried")); tried == nil && err == nil; time.Sleep(10 * time.Millisecond) {
		_, tried, err = r.About(ctx, r.Rank())
	}
	switch how {
	case "memory":
		hoard = bytes.Repeat([]byte{1}, int(r.Memory()))
	case "exit":
		os.Exit(7)
	case "panic":
		go panic("in the background")
	default:
		return errors.New("it cannot be done")
	}
	<-ctx.Done()
	return fmt.Errorf("it holds %d bytes: %w", len(hoard), ctx.Err())
}

func main() { lockstep.Main(lockstep.Program{Name: "doomed", Elastic: true, Plan: plan, Step: step}) }
