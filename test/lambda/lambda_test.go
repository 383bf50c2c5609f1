// Package lambda_test runs the zip of `make lambda` under AWS's own emulator.
package lambda_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/test/command"
	"lockstep/test/s3server"
)

func TestJoinsRunUnderTheEmulator(t *testing.T) {
	const workers = 3
	dir := t.TempDir()
	emulator, packed := filepath.Join(dir, "emulator"), filepath.Join(dir, "function.zip")
	run(t, "go", "-C", "../tools/emulator", "build", "-o", emulator, "github.com/aws/aws-lambda-runtime-interface-emulator/cmd/aws-lambda-rie")
	run(t, "make", "-C", "../..", "lambda", "ZIP="+packed)
	bootstrap := unpack(t, packed)

	env := s3server.Env(s3server.ForTest(t).Endpoint)
	p := &platform{idle: make(chan string, workers)}
	t.Cleanup(p.calls.Wait)
	for range workers {
		p.idle <- startSandbox(t, emulator, bootstrap, env)
	}
	front := httptest.NewServer(p)
	t.Cleanup(front.Close)
	env = append(env, "AWS_ENDPOINT_URL_LAMBDA="+front.URL)

	bucket := "s3://" + s3server.Bucket
	command.Succeed(t, env, "gen", "--out", bucket+"/data", "--variants", "100000", "--samples", "15000")
	// The second job meets processes that have served the first, as on Lambda and never in the lab.
	for _, out := range []string{"/first", "/second"} {
		job := []string{"--left", bucket + "/data/variants", "--right", bucket + "/data/samples", "--on", "sample_id", "--out", bucket + out}
		command.Succeed(t, env, append([]string{"join", "--lambda", "function", "--advertise", "127.0.0.1", "--workers", strconv.Itoa(workers), "--lifetime", "5m"}, job...)...)
		command.Succeed(t, env, append([]string{"verify"}, job...)...)
	}
}

// platform adds what the emulator lacks: it has one sandbox, and makes even
// an asynchronous call wait for the handler.
type platform struct {
	idle  chan string
	calls sync.WaitGroup
}

func (p *platform) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet { // The quota may not be read, which must not stop a job.
		w.WriteHeader(http.StatusForbidden)
		return
	}
	payload, _ := io.ReadAll(r.Body)
	select {
	case sandbox := <-p.idle:
		p.calls.Go(func() {
			if answer, err := http.Post("http://"+sandbox+r.URL.Path, "application/json", bytes.NewReader(payload)); err == nil {
				_ = answer.Body.Close()
				p.idle <- sandbox
			}
		})
		w.WriteHeader(http.StatusAccepted)
	default:
		w.Header().Set("X-Amzn-Errortype", "TooManyRequestsException")
		w.WriteHeader(http.StatusTooManyRequests)
	}
}

func startSandbox(t *testing.T, emulator, bootstrap string, env []string) (address string) {
	t.Helper()
	address = freeAddress(t)
	cmd := exec.Command(emulator, "--runtime-interface-emulator-address", address, "--runtime-api-address", freeAddress(t), bootstrap)
	cmd.Env, cmd.SysProcAttr = env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // on which it ends the function too
		_ = cmd.Wait()
	})
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		c, err := net.Dial("tcp", address)
		if err == nil {
			check(t, c.Close())
			return address
		}
		if time.Now().After(giveUp) {
			t.Fatalf("the emulator does not listen: %v", err)
		}
	}
}

func freeAddress(t *testing.T) string {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	check(t, l.Close())
	return l.Addr().String()
}

// unpack returns the path of the zip's bootstrap, with the mode that the zip gave it.
func unpack(t *testing.T, packed string) string {
	t.Helper()
	archive, err := zip.OpenReader(packed)
	check(t, err)
	defer archive.Close()
	info, statErr := fs.Stat(archive, "bootstrap")
	content, err := fs.ReadFile(archive, "bootstrap")
	check(t, errors.Join(statErr, err))
	path := filepath.Join(filepath.Dir(packed), "bootstrap")
	check(t, os.WriteFile(path, content, info.Mode()))
	return path
}

func run(t *testing.T, name string, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
