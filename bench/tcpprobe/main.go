// Command tcpprobe measures the all-to-all rate that a set of machines carries
// by paced plain TCP, with no Lockstep, NAT or encryption. It is the link rate
// in the link budget. Run it on every machine at once; each prints one line of
// JSON, and the slowest machine's is the rate of the all-to-all.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

var (
	machines = flag.String("machines", "", "every machine's `host`, separated by commas, in the same order everywhere")
	self     = flag.String("self", "", "this machine's `host`")
	port     = flag.String("port", "7900", "the port that all listen on")
	total    = flag.Int("mib", 2048, "MiB that each machine sends in all")
	block    = flag.Int("block", 1024, "KiB that a stream sends to one machine before it waits for the receipt")
	streams  = flag.Int("streams", 4, "blocks that a machine has in flight")
	// Off, so that the network sets the pace. Set it to try a slower sender.
	limit   = flag.Float64("rate", 0, "MB/s that a machine sends at most (0: receipts alone set the pace)")
	timeout = flag.Duration("timeout", 2*time.Minute, "the limit on the whole run")
)

func main() {
	flag.Parse()
	hosts := strings.Split(*machines, ",")
	index := slices.Index(hosts, *self)
	if index < 0 || len(hosts) < 2 {
		log.Fatal("--machines needs two or more hosts, and --self must be one of them")
	}
	time.AfterFunc(*timeout, func() { log.Fatal("out of time") })
	// Each machine starts with its own successor, so that no receiver is crowded.
	if err := run(slices.Concat(hosts[index+1:], hosts[:index])); err != nil {
		log.Fatal(err)
	}
}

func run(peers []string) error {
	listener, err := net.Listen("tcp", ":"+*port)
	if err != nil {
		return err
	}
	var receiving errgroup.Group
	receiving.Go(func() error { return receive(listener, len(peers)**streams) })
	links, err := connect(peers)
	if err != nil {
		return err
	}
	laps := max(1, *total<<10 / *block / len(links))
	start := time.Now()
	if err := send(links, len(peers), laps); err != nil {
		return err
	}
	seconds, bytes := time.Since(start).Seconds(), laps*len(links)**block<<10
	return errors.Join(receiving.Wait(), json.NewEncoder(os.Stdout).Encode(map[string]any{
		"machine": *self, "streams": *streams, "block_kib": *block, "limit_mb_s": *limit,
		"bytes": bytes, "seconds": seconds, "mb_s": float64(bytes) / seconds / 1e6,
	}))
}

// connect returns each stream's links to all peers, once every peer has all of
// its own: that is the common start.
func connect(peers []string) ([]net.Conn, error) {
	links := make([]net.Conn, len(peers)**streams)
	var dialing sync.WaitGroup
	for first, peer := range peers {
		dialing.Go(func() {
			for i := first; i < len(links); { // until the peer listens, or the run times out
				link, err := net.Dial("tcp", net.JoinHostPort(peer, *port))
				if err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				links[i], i = link, i+len(peers)
			}
		})
	}
	dialing.Wait()
	for _, link := range links {
		if err := receipt(link); err != nil {
			return nil, err
		}
	}
	return links, nil
}

func receipt(link net.Conn) error {
	if _, err := link.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("waiting for %s: %w", link.RemoteAddr(), err)
	}
	return nil
}

func send(links []net.Conn, peers, laps int) error {
	data := make([]byte, *block<<10)
	pace := rate.NewLimiter(rate.Inf, 0)
	if *limit > 0 {
		pace = rate.NewLimiter(rate.Limit(*limit*1e6), len(data))
	}
	var sending errgroup.Group
	for stream := range *streams {
		own := links[stream*peers:][:peers]
		sending.Go(func() error {
			for step := range laps * peers {
				link := own[(step + stream*peers / *streams)%peers]
				if err := pace.WaitN(context.Background(), len(data)); err != nil {
					return err
				}
				if _, err := link.Write(data); err != nil {
					return err
				}
				if err := receipt(link); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := sending.Wait()
	for _, link := range links {
		_ = link.Close()
	}
	return err
}

// receive accepts n links, gives each the signal to start, and then a receipt
// for every block until it is closed.
func receive(listener net.Listener, n int) error {
	links := make([]net.Conn, n)
	for i := range links {
		var err error
		links[i], err = listener.Accept()
		if err != nil {
			return err
		}
	}
	var receiving errgroup.Group
	for _, link := range links {
		receiving.Go(func() (err error) {
			data := make([]byte, *block<<10)
			for err == nil {
				_, err = link.Write([]byte{0})
				if err == nil {
					_, err = io.ReadFull(link, data)
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		})
	}
	return receiving.Wait()
}
