package cli_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/test/command"
	"lockstep/test/s3server"
	"lockstep/test/trial"
)

var secretSetting = "LOCKSTEP_SECRET=" + strings.Repeat("5a", 32)

// deployment is that of docs/production.md on loopback, with a lab host for
// Lambda. The first rendezvous that its jobs name is down throughout.
type deployment struct {
	t       *testing.T
	ctx     context.Context
	env     []string
	standby string   // the address that is set aside for one
	flags   []string // for a job
}

func deploy(t *testing.T, env ...string) *deployment {
	ctx, cancel := context.WithTimeout(t.Context(), command.Timeout)
	t.Cleanup(cancel)
	d := &deployment{t: t, ctx: ctx, env: append(env, secretSetting), standby: command.FreeAddress(t)}
	host, down, rendezvous, relay := command.FreeAddress(t), command.FreeAddress(t), command.FreeAddress(t), command.FreeAddress(t)
	d.start("lab-host", "--no-namespaces", "--listen", host, "--events", t.TempDir()+"/workers")
	d.start("relay", "--listen", relay)
	d.start("rendezvous", "--listen", rendezvous, "--relays", relay)
	for _, address := range []string{host, relay, rendezvous} {
		d.awaitListener(address)
	}
	d.flags = []string{"--workers", "3", "--hosts", host, "--rendezvous", down + "," + rendezvous, "--standbys", d.standby}
	return d
}

func (d *deployment) awaitListener(address string) {
	for ; d.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if conn, err := new(net.Dialer).DialContext(d.ctx, "tcp", address); err == nil {
			conn.Close()
			return
		}
	}
	d.t.Fatalf("nothing listens at %s", address)
}

func (d *deployment) start(args ...string) *exec.Cmd {
	cmd := command.New(d.ctx, command.Binary(d.t), d.env, args...)
	cmd.Stderr = d.t.Output()
	if err := cmd.Start(); err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { cmd.Wait() })
	return cmd
}

// startJoin returns once a long join has saved a round.
func (d *deployment) startJoin(flags []string) *exec.Cmd {
	jobEvents := d.t.TempDir() + "/job"
	join := d.start(line("join", slices.Concat(flags, d.flags), "--rounds", "300", "--events", jobEvents)...)
	for record := []byte(nil); !bytes.Contains(record, []byte(`"saved"`)); record, _ = os.ReadFile(jobEvents) {
		time.Sleep(10 * time.Millisecond)
		if d.ctx.Err() != nil {
			d.t.Fatal("no round was saved")
		}
	}
	return join
}

func TestAStandbyDoesNotRunAJobAgainWhoseOutputWasMovedAway(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	d := deploy(t)
	standby := d.start("coordinator", "--standby", "--out", out, "--listen", d.standby)
	if err := d.startJoin(flags).Wait(); err != nil {
		t.Fatal(err)
	}
	// Time enough for the standby to see the job, and too little for it to end.
	time.Sleep(1500 * time.Millisecond)
	if err := errors.Join(os.Rename(out, out+"-delivered"), standby.Wait()); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(out); !os.IsNotExist(err) {
		t.Errorf("the standby has left %v", left)
	}
}

func TestAStandbyFinishesAJobWhoseSubmitterIsLost(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	d := deploy(t)
	d.startJoin(flags).Process.Kill() // and its coordinator with it

	expect(t, command.Run(t, d.env, "coordinator", "--standby", "--out", out, "--listen", d.standby), 0, `"took_over"`)
	expect(t, command.Run(t, nil, "status", "--out", out), 0, "succeeded", "with 0 replacements")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestASecondCtrlCDoesNotLeaveTheJobToAStandby(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	d := deploy(t)
	join := d.startJoin(flags)
	for _, coordinator := range trial.Children(join.Process.Pid) {
		syscall.Kill(coordinator, syscall.SIGSTOP)
	}
	join.Process.Signal(os.Interrupt)
	time.Sleep(time.Second)
	join.Process.Signal(os.Interrupt)
	join.Wait()

	command.Run(t, d.env, "coordinator", "--standby", "--out", out, "--listen", d.standby)
	if _, err := os.Stat(out + "/_SUCCESS"); err == nil {
		t.Error("the standby has finished the job")
	}
}

func TestALabHostInTheCloudServesOneJobAfterAnother(t *testing.T) {
	t.Parallel()
	env := append(s3server.Env(s3server.ForTest(t).Endpoint), secretSetting)
	address, bucket := command.FreeAddress(t), "s3://"+s3server.Bucket
	host := command.New(t.Context(), command.Binary(t), env,
		"lab-host", "--no-namespaces", "--listen", address, "--cloud", "aws", "--concurrency", "3", "--host-count", "2")
	host.Stderr = t.Output()
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Wait() })
	command.Succeed(t, env, "gen", "--out", bucket+"/data", "--variants", "100000", "--samples", "15000")
	for _, out := range []string{"/first", "/second"} {
		flags := []string{"--left", bucket + "/data/variants", "--right", bucket + "/data/samples", "--on", "sample_id", "--out", bucket + out}
		// On such links more workers would be faster, but the host allows three, and one place is left for a replacement.
		expect(t, command.Run(t, env, line("join", flags, "--hosts", address, "--link-rate", "1mbit", "--dry-run")...), 0, "workers   2;")
		expect(t, command.Run(t, env, line("join", flags, "--workers", "3", "--hosts", address, "--cloud", "aws")...), 0, "models Lambda, and S3")
		expect(t, command.Run(t, env, line("verify", flags)...), 0)
	}
}

func TestIdleConnectionsCannotLockALabHostOut(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	env, address := []string{secretSetting}, command.FreeAddress(t)
	host := command.New(t.Context(), "sh", env, "-c", `ulimit -n 256 && exec "$@"`, "sh",
		command.Binary(t), "lab-host", "--no-namespaces", "--listen", address)
	host.Stderr = t.Output()
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Wait() })
	join := line("join", flags, "--workers", "3", "--hosts", address, "--overwrite")
	command.Succeed(t, env, join...) // after which the host is known to listen
	for range 2000 {
		idle, err := net.Dial("tcp4", address)
		if err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
	}
	expect(t, command.Run(t, env, join...), 0, "Committed")
}

func TestTheMetricsPortAnswersShortRequestsOnly(t *testing.T) {
	t.Parallel()
	d, address := &deployment{t: t, ctx: t.Context(), env: []string{secretSetting}}, command.FreeAddress(t)
	d.start("relay", "--listen", command.FreeAddress(t), "--metrics", address)
	answered := func(padding int) bool {
		answer, err := http.Get("http://" + address + "/metrics?" + strings.Repeat("x", padding))
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	}
	await(t, "the metrics", func() bool { return answered(0) })
	if !answered(2<<10) || !answered(3<<10) || answered(4<<10) {
		t.Error("the limit is not 4 KiB for each request")
	}
}

func TestAJobGoesByItsHostsMemoryAndQuota(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	d, host := &deployment{t: t, ctx: t.Context(), env: []string{secretSetting}}, command.FreeAddress(t)
	d.start("lab-host", "--no-namespaces", "--listen", host, "--memory", "512MiB", "--concurrency", "3", "--events", t.TempDir()+"/workers")
	await(t, "the host to listen", func() bool {
		conn, err := net.Dial("tcp", host)
		return err == nil && conn.Close() == nil
	})
	// On such slow links every further worker saves time.
	expect(t, command.Run(t, d.env, line("join", flags, "--hosts", host, "--link-rate", "1mbit", "--dry-run")...), 0, "workers   2;", "has 512 MiB")
}

func TestTheCoordinatorsHelpSpellsFlagsAsTheOtherCommandsDo(t *testing.T) {
	t.Parallel()
	expect(t, command.Run(t, nil, "coordinator", "--help"), 0, " --config JSON ", " --listen address ")
}
