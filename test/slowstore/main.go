// Command slowstore times builds of bench/storeprobe against each other. Many
// copies of one run at once, each on a link of its own with a limited rate, before
// a real S3 server with a model's waits. It needs root, ip and tc, and runs in a
// network namespace of its own.
//
//	slowstore [flags] 'PROBE [its flags]'...
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/lab/s3model"
	"lockstep/store"
	"lockstep/test/s3server"
)

var (
	workers = flag.Int("workers", 16, "probes at once, up to 250")
	runs    = flag.Int("runs", 3, "runs of each probe, taken in turn")
	mib     = flag.Int("mib", 328, "MiB that each reads and writes")
	mbit    = flag.Int("mbit", 625, "Mbit/s of each link, each way")
	// This, -flows and -stand-in-for each add a part of a real job's conditions, and are off so that the store's client is
	// timed alone. Set one to time it under that. They only measure, so they have no gain. See journal/large-requests.md.
	burst   = flag.Int("burst", 0, "MiB that a link carries at any speed before its rate applies")
	flows   = flag.Int("flows", 0, "connections of an exchange that shares each link, and moves two thirds of -mib each way")
	slower  = flag.Float64("slower", 1, "multiply the model's usual waits by this")
	tail    = flag.Float64("tail", s3model.AWS().StallsPerRequest, "the share of requests that stall for seconds, whatever their size")
	standIn = flag.Int("stand-in-for", 0, "cut the prefix's limits to these workers' share in a job of so many")
	scratch = flag.String("dir", os.TempDir(), "where the server keeps its files")
)

const insideVariable = "SLOWSTORE_INSIDE"

func main() {
	flag.Parse()
	run := compare
	if os.Getenv(insideVariable) == "" {
		run = enterNamespace
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func enterNamespace() error {
	self := exec.Command("/proc/self/exe", os.Args[1:]...)
	self.Env, self.Stdout, self.Stderr = append(os.Environ(), insideVariable+"=1"), os.Stdout, os.Stderr
	self.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	return self.Run()
}

// address is where a worker reaches the store, and how its packets are told from the others'.
func address(worker int) string { return fmt.Sprintf("127.0.1.%d", worker+1) }

// limitLinks gives each direction of each worker's link a rate, a full burst, and a queue of 100 ms.
func limitLinks() error {
	script := "ip link set lo up; tc qdisc del dev lo root || true; tc qdisc add dev lo root handle 1: htb\n"
	for i := range 2 * *workers {
		script += fmt.Sprintf(`tc class add dev lo parent 1: classid 1:%[1]d htb rate %[2]dmbit burst %[6]dk cburst %[6]dk quantum 65536
			tc qdisc add dev lo parent 1:%[1]d bfifo limit %[3]d
			tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip %[4]s %[5]s flowid 1:%[1]d
			`, i+1, *mbit, *mbit*1e6/8/10, []string{"src", "dst"}[i%2], address(i/2), max(*burst<<10, 256))
	}
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("limiting the links: %w: %s", err, out)
	}
	return nil
}

func model() s3model.Model {
	m := s3model.AWS().WithLimitShare(float64(*workers) / float64(max(*standIn, *workers)))
	m.StallsPerRequest = *tail
	for _, class := range []*s3model.MethodClass{&m.Reads, &m.Writes} {
		class.Median = time.Duration(float64(class.Median) * *slower)
	}
	return m
}

func compare() error {
	if err := limitLinks(); err != nil {
		return err
	}
	peers, err := servePeers()
	if err != nil {
		return err
	}
	defer peers.Close()
	dir, err := os.MkdirTemp(*scratch, "slowstore")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	server, err := s3server.Start(dir)
	if err != nil {
		return err
	}
	defer server.Close()
	if err := os.WriteFile(filepath.Join(dir, s3server.Bucket, "input"), make([]byte, *mib<<20), 0o666); err != nil {
		return err
	}
	listener, err := net.Listen("tcp4", ":0")
	if err != nil {
		return err
	}
	defer listener.Close()
	proxy := s3model.Proxy{Model: model(), Server: strings.TrimPrefix(server.Endpoint, "http://"), Counts: new(s3model.Counts)}
	go func() { _ = proxy.Serve(listener) }() // until it is closed

	results := map[string][]result{}
	for range *runs {
		for _, probe := range flag.Args() {
			got, err := runProbes(probe, listener, peers)
			if err != nil {
				return fmt.Errorf("%s: %w", probe, err)
			}
			results[probe] = append(results[probe], got...)
			_ = os.RemoveAll(filepath.Join(dir, s3server.Bucket, ".sgwtmp", "multipart")) // the staged files
			_ = os.RemoveAll(filepath.Join(dir, s3server.Bucket, "out"))
		}
	}
	fmt.Println("| Probe | Seconds: median / p99 / most | Reading | Round trips, ms | Requests | Repeats | Bytes sent | CPU-s |")
	for _, probe := range flag.Args() {
		summarize(probe, results[probe])
	}
	return nil
}

// result is what storeprobe -copy prints, and the round trips on its link meanwhile.
type result struct {
	Seconds    float64
	Read       float64 `json:"read_s"`
	CPU        float64 `json:"cpu_s"`
	Requests   store.Counts
	roundTrips []float64
}

func runProbes(probe string, server, peers net.Listener) ([]result, error) {
	if err := limitLinks(); err != nil {
		return nil, err
	}
	time.Sleep(rand.N(time.Second)) // the model counts requests by the clock's seconds
	results, words := make([]result, *workers), strings.Fields(probe)
	running, ctx := errgroup.WithContext(context.Background())
	for i := range results {
		over := func(l net.Listener) string { return fmt.Sprintf("%s:%d", address(i), l.Addr().(*net.TCPAddr).Port) }
		ctx, done := context.WithCancel(ctx)
		for range *flows {
			running.Go(func() error { return exchange(ctx, over(peers)) })
		}
		running.Go(func() error { return ping(ctx, over(peers), &results[i].roundTrips) })
		running.Go(func() error {
			defer done()
			bucket := "s3://" + s3server.Bucket
			job := []string{"-copy", bucket + "/input", "-url", bucket + "/out", "-mib", strconv.Itoa(*mib), "-mbit", strconv.Itoa(*mbit)}
			cmd := exec.CommandContext(ctx, words[0], append(job, words[1:]...)...)
			cmd.Env, cmd.Stderr = append(s3server.Env("http://"+over(server)), "GOMAXPROCS=4"), os.Stderr
			out, err := cmd.Output()
			if err != nil {
				return err
			}
			return json.Unmarshal(out, &results[i])
		})
	}
	return results, running.Wait()
}

// summarize prints the spread of the times, and the means of the rest.
func summarize(probe string, results []result) {
	var seconds, read, roundTrips []float64
	var requests, repeats, sent, cpu float64
	n := float64(len(results))
	for _, r := range results {
		seconds, read, roundTrips = append(seconds, r.Seconds), append(read, r.Read), append(roundTrips, r.roundTrips...)
		requests += float64(r.Requests.Reads+r.Requests.Writes) / n
		repeats += float64(r.Requests.Retries) / n
		sent += float64(r.Requests.BytesWritten) / float64(*mib<<20*9/8) / n // with the checkpoint
		cpu += r.CPU / n
	}
	fmt.Printf("| %s | %s | %s | %s | %.1f | %.1f | %.2f | %.2f |\n",
		filepath.Base(probe), spread(seconds), spread(read), spread(roundTrips), requests, repeats, sent, cpu)
}

func spread(values []float64) string {
	slices.Sort(values)
	n := len(values)
	return fmt.Sprintf("%.2f / %.2f / %.2f", values[n/2], values[(n-1)*99/100], values[n-1])
}
