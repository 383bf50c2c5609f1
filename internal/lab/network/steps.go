package network

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// leastTrickle is in bytes a second. The kernel drops a packet that a bucket's rate would take over 4 s for.
const leastTrickle = minQueueBytes / 4

// A stepper fills the bucket of one direction of a link in steps. The kernel fills a bucket
// only evenly, but makes it full whenever it is set. So at each step the stepper sets a bucket
// of the size that is due, with the slowest rate that the kernel takes for that size.
type stepper struct {
	Cap
	ns     *namespace
	device int
	// socket sends the frame that makes the kernel look at the queue again, which setting a bucket does not.
	socket int

	tokens int64
	sent   uint64 // the device's count at the last step
}

// startSteps gives both directions a cap that has a Step, until stop is called.
func (c *vethPair) startSteps(to Cap) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	for _, s := range []*stepper{{ns: c.upper, device: c.upperIndex}, {ns: c.lower, device: c.lowerIndex}} {
		s.Cap, s.tokens = to, to.Burst
		if err := s.ns.do(s.open); err != nil {
			stop()
			return nil, fmt.Errorf("capping a link in steps: %w", err)
		}
		running.Go(func() { s.run(ctx) })
	}
	return stop, nil
}

func (s *stepper) open() (err error) {
	if s.sent, err = s.bytesSent(); err != nil {
		return err
	}
	if s.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	if err := s.step(1); err != nil {
		return errors.Join(err, unix.Close(s.socket))
	}
	return nil
}

func (s *stepper) run(ctx context.Context) {
	defer unix.Close(s.socket)
	ticker := time.NewTicker(s.Step)
	defer ticker.Stop()
	for began, done := time.Now(), int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// On a busy machine ticks are lost. A step that fails is made up for by the next.
		due := int64(time.Since(began) / s.Step)
		_ = s.ns.do(func() error { return s.step(due - done) })
		done = due
	}
}

// step takes from the bucket what was sent, and adds what so many steps bring.
func (s *stepper) step(steps int64) error {
	sent, err := s.bytesSent()
	if err != nil {
		return err
	}
	each := int64(float64(s.Rate) * s.Step.Seconds())
	s.tokens = min(s.tokens-int64(sent-s.sent)+steps*each, max(s.Burst, each, minQueueBytes))
	s.sent = sent
	if s.tokens <= 0 {
		return nil
	}
	// A bucket that is smaller than a packet drops it. What is sent beyond the tokens is owed.
	size := max(s.tokens, minQueueBytes)
	trickle := min(max(size/int64(LongestBurst/time.Second)+1, leastTrickle), s.Rate)
	bucket := Cap{Rate: s.Rate, Burst: size}.tokenBucket(s.device)
	bucket.Rate, bucket.Buffer = uint64(trickle), ticks(size, trickle)
	bucket.Limit += uint32(min(each, 1<<30)) // for what waits for the next step
	if err := netlink.QdiscReplace(bucket); err != nil {
		return err
	}
	// The frame is of no protocol, so nothing receives it. If the queue is full, the kernel still looks.
	_ = unix.Sendto(s.socket, []byte{0}, 0, &unix.SockaddrLinklayer{Ifindex: s.device, Halen: uint8(len(hardwareAddress))})
	return nil
}

func (s *stepper) bytesSent() (uint64, error) {
	link, err := netlink.LinkByIndex(s.device)
	if err != nil {
		return 0, err
	}
	return link.Attrs().Statistics.TxBytes, nil
}
