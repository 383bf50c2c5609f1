package main

import (
	"context"
	"io"
	"net"
	"time"

	"lockstep/internal/lab/forward"
)

// servePeers stands for the other workers. It sends back whatever it gets.
func servePeers() (net.Listener, error) {
	l, err := net.Listen("tcp4", ":0")
	if err != nil {
		return nil, err
	}
	go func() { // until l is closed
		_ = forward.Serve(l, func(c *net.TCPConn) {
			defer c.Close()
			_, _ = io.Copy(c, c)
		})
	}()
	return l, nil
}

// exchange is one flow of an exchange, which has 100 ms of the link in flight in all.
func exchange(ctx context.Context, peer string) error {
	batch := *mbit * 1e6 / 8 / 10 / *flows
	left := *mib << 20 * 2 / 3 / *flows
	return echo(ctx, peer, batch, func(time.Duration) bool {
		left -= batch
		return left > 0
	})
}

// ping notes round trips, in milliseconds, until ctx ends.
func ping(ctx context.Context, peer string, roundTrips *[]float64) error {
	return echo(ctx, peer, 1, func(took time.Duration) bool {
		*roundTrips = append(*roundTrips, took.Seconds()*1000)
		time.Sleep(50*time.Millisecond - took)
		return true
	})
}

// echo sends so many bytes and waits for them to come back, for as long as again says.
func echo(ctx context.Context, peer string, size int, again func(took time.Duration) bool) error {
	c, err := net.Dial("tcp4", peer)
	if err != nil {
		return err
	}
	defer c.Close()
	for batch := make([]byte, size); ctx.Err() == nil; {
		start := time.Now()
		if _, err := c.Write(batch); err != nil {
			return err
		}
		if _, err := io.ReadFull(c, batch); err != nil || !again(time.Since(start)) {
			return err
		}
	}
	return nil
}
