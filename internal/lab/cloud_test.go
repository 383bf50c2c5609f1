package lab_test

import (
	"math"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/proc"
	"lockstep/internal/proto/identity"
)

func TestInTheCloudAnInvocationQueuesAndGetsTheSameProcess(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{Cloud: true, Concurrency: 1})
	rendezvous, began := s.server(identity.Rendezvous, 0), time.Now()
	first := s.worker()
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("a cold start took %s", took)
	}
	before := first.register(rendezvous)
	check(t, s.Invoke(1, []byte(`"queued"`)))
	_, _, _ = first.order("return")
	second := s.arrival()
	if payload := second.do("payload"); second.pid != first.pid || payload != `"queued"` {
		t.Errorf("process %d got %s, after %d had returned", second.pid, payload, first.pid)
	}
	if after := second.register(s.server(identity.Rendezvous, 1)); after.Addr() != before.Addr() {
		t.Errorf("the process has moved from %s to %s", before, after)
	}
}

func TestInTheCloudAnIdleProcessIsFrozenAndEachInvocationHasItsOwnLifetime(t *testing.T) {
	t.Parallel()
	const lifetime = 3 * time.Second
	s := start(t, lab.Config{Cloud: true, Lifetime: lifetime})
	first := s.worker()
	_, _, _ = first.order("return")
	first.awaitState("T")
	if s.Inject(fault.Fault{Do: fault.Kill}) == nil {
		t.Error("a fault hit a process that is nobody's worker")
	}
	time.Sleep(lifetime)
	began, second := time.Now(), s.worker()
	second.awaitState("")
	if age := s.await("lifetime").Time.Sub(began); second.pid != first.pid || age < lifetime {
		t.Errorf("process %d followed %d, and was killed after %s", second.pid, first.pid, age)
	}
}

func TestColdStartsCanBeHadWithoutTheCloud(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{Plain: true, ColdStart: 2 * time.Second})
	began := time.Now()
	s.worker()
	if took := time.Since(began); took < 700*time.Millisecond { // six standard deviations
		t.Errorf("a cold start took %s", took)
	}
}

// spin returns how many cores p had while it burned some CPU time.
func (p *puppet) spin() float64 {
	began := time.Now()
	p.do("spin")
	return spinFor.Seconds() / time.Since(began).Seconds()
}

func TestInTheCloudCPUIsInProportionToMemory(t *testing.T) {
	t.Parallel()
	if cores := start(t, lab.Config{Cloud: true, Memory: 1769 << 20 / 4}).worker().spin(); cores > 0.3 {
		t.Errorf("a worker with the memory for a quarter of a core had %.2f", cores)
	}
}

func TestCPUCanBeLimitedWithoutTheCloud(t *testing.T) {
	t.Parallel()
	if cores := start(t, lab.Config{Plain: true, Cores: 0.25}).worker().spin(); cores > 0.3 {
		t.Errorf("a worker that is held to a quarter of a core had %.2f", cores)
	}
}

func TestAThrottledWorkerIsSlowAndCanStillBeFrozenFromOutside(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{Plain: true})
	w := s.worker()
	check(t, s.Inject(fault.Fault{Do: fault.Throttle, Cores: 0.2}))
	if cores := w.spin(); cores > 0.25 {
		t.Errorf("a worker that is held to 0.2 cores had %.2f", cores)
	}
	// A busy machine may give it under 0.2 cores, and the lab would then never pause it. With this limit every pause is a long one.
	check(t, s.Inject(fault.Fault{Do: fault.Throttle, Cores: 0.0001}))
	spun := make(chan error)
	go func() {
		_, _, err := w.order("spin")
		spun <- err
	}()
	w.awaitState("T")
	// The kernel merges our signal with one of the lab's that the worker has yet to take.
	eventually(t, "a second stop to be pending", func() bool {
		check(t, syscall.Kill(w.pid, syscall.SIGSTOP))
		status := proc.StatusOf(w.pid)
		return status.Stopped() && status.Pending(syscall.SIGSTOP)
	})
	check(t, s.Inject(fault.Fault{Do: fault.Throttle, Cores: 0.2}))
	select {
	case <-spun:
		t.Fatal("the lab woke a worker that it had not frozen")
	case <-time.After(8 * spinFor):
	}
	check(t, syscall.Kill(w.pid, syscall.SIGCONT))
	check(t, <-spun)
}

func TestCoresThatAreNoNumberAreRefused(t *testing.T) {
	for _, cores := range []float64{math.NaN(), math.Inf(1)} {
		if (lab.Config{Cores: cores}).Check() == nil {
			t.Errorf("%v cores were accepted", cores)
		}
	}
}
