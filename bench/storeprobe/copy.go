package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/store"
)

const (
	// A worker reads its share in so many ranges, and its checkpoint is about as large as one of them.
	ranges     = 8
	footerSize = 16 << 10
)

// imitate uses the store as a process of a job does, and prints what that took.
func imitate(ctx context.Context, out store.Store, began time.Time) error {
	in, err := store.Open(ctx, *source)
	if err != nil {
		return err
	}
	var reads, writes errgroup.Group
	lastRead := began
	if *footers > 0 {
		for range *footers {
			reads.Go(func() error { return in.ReadAt(ctx, store.Object{}, make([]byte, footerSize), 0) })
		}
	} else {
		lastRead, err = copyObject(ctx, in, out, &writes)
	}
	if err := errors.Join(err, reads.Wait(), writes.Wait()); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"seconds": time.Since(began).Seconds(), "read_s": lastRead.Sub(began).Seconds(),
		"cpu_s": cpuSeconds(), "requests": store.ClientOf(ctx).Requests(),
	})
}

// copyObject reads an object in ranges, several at once, and writes each to one
// staged file, and the first to a checkpoint too. It returns when the last was read.
func copyObject(ctx context.Context, in, out store.Store, writes *errgroup.Group) (time.Time, error) {
	upload, err := out.Stage(ctx, rand.Text())
	if err != nil {
		return time.Time{}, err
	}
	arrived := make(chan []byte, ranges)
	defer close(arrived)
	writes.Go(func() error {
		for p := range arrived {
			_, _ = upload.Write(p) // Finish reports it
		}
		_, err := upload.Finish()
		return err
	})
	var reads errgroup.Group
	reads.SetLimit(*readers)
	for i := range ranges {
		reads.Go(func() error {
			p := make([]byte, *size<<20/ranges)
			if err := in.ReadAt(ctx, store.Object{}, p, int64(i*len(p))); err != nil {
				return err
			}
			if i == 0 {
				writes.Go(func() error { return out.Put(ctx, rand.Text(), p) })
			}
			arrived <- p
			return nil
		})
	}
	err = reads.Wait()
	return time.Now(), err
}
