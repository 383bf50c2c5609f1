// Command storeprobe measures what a store and our client for it can move, and
// at what cost in CPU time: it stages and publishes objects, reads them back in
// ranges, and prints one line of JSON for each step. Run it on many machines at
// once, each with a URL of its own, to load a distributed store. With -copy it
// reads and writes at once, as a worker does; test/slowstore runs many of those.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/store"
)

var (
	url     = flag.String("url", "", "where to write")
	objects = flag.Int("objects", 16, "objects, all moved at once")
	size    = flag.Int("mib", 64, "MiB in each object")
	piece   = flag.Int("range", 8, "MiB in each read")

	// This and -footers time a join's use of the store in place of plain transfers. Set them to tune its client. No gain
	// measured; see journal/hedging.md.
	source      = flag.String("copy", "", "instead, copy the first -mib of the object at this `URL` to a staged file")
	footers     = flag.Int("footers", 0, "with -copy, only make so many small reads, all at once")
	readers     = flag.Int("readers", 2, "reads at once, for -copy")
	connections = flag.Int("connections", 32, "the most connections to the store")
	// Off by default: see store.Limits.LinkRate.
	mbit   = flag.Int64("mbit", 0, "the link's Mbit/s, if the client is to know them")
	memory = flag.Int64("upload-mib", 512, "MiB of memory for uploads")
)

func main() {
	flag.Parse()
	client := store.NewClient(store.Limits{Connections: *connections, LinkRate: *mbit * 1e6 / 8, UploadMemory: *memory << 20})
	ctx, began := store.WithClient(context.Background(), client), time.Now()
	s, err := store.Open(ctx, *url)
	if err != nil {
		log.Fatal(err)
	}
	if *source != "" {
		if err := imitate(ctx, s, began); err != nil {
			log.Fatal(err)
		}
		return
	}
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	staged := make([]store.Staged, *objects)
	measure(client, "stage", func(i int) error {
		upload, err := s.Stage(ctx, strconv.Itoa(i))
		if err != nil {
			return err
		}
		for range *size {
			_, _ = upload.Write(data) // Finish reports it
		}
		staged[i], err = upload.Finish()
		return err
	})
	measure(client, "publish", func(i int) error { return s.Publish(ctx, staged[i]) })
	measure(client, "read", func(i int) (err error) {
		p := make([]byte, *piece<<20)
		for offset := int64(0); offset < staged[i].Size && err == nil; offset += int64(len(p)) {
			err = s.ReadAt(ctx, store.Object{Key: staged[i].Key}, p[:min(int64(len(p)), staged[i].Size-offset)], offset)
		}
		return err
	})
}

func measure(client *store.Client, step string, f func(object int) error) {
	start, cpu, retries := time.Now(), cpuSeconds(), client.Requests().Retries
	var all errgroup.Group
	for i := range *objects {
		all.Go(func() error { return f(i) })
	}
	if err := all.Wait(); err != nil {
		log.Fatal(err)
	}
	seconds, bytes := time.Since(start).Seconds(), float64(*objects**size<<20)
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{
		"step": step, "seconds": seconds, "mb_s": bytes / seconds / 1e6,
		"cpu_s_per_gb": (cpuSeconds() - cpu) / bytes * 1e9, "retries": client.Requests().Retries - retries,
	})
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
