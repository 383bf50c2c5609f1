// Package s3server builds and starts a real S3 server, versitygw, for tests
// and one-machine benchmarks. It keeps objects as plain files and never syncs.
// Tests can also be run on MinIO and LocalStack: see ForTest.
package s3server

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The server's one account, and the bucket that it starts with.
const (
	AccessKey = "lockstep"
	SecretKey = "lockstep-secret"
	Bucket    = "test"
)

// Server is a running S3 server on the loopback interface.
type Server struct {
	Endpoint string // http://127.0.0.1:port
	Dir      string // in versitygw, the object s3://bucket/key is the file Dir/bucket/key

	process *os.Process
	ended   chan struct{}
}

// Program returns the path of the server in the repository's bin directory,
// after building it if need be.
var Program = sync.OnceValues(func() (string, error) {
	program := inRepository("bin/versitygw")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	// Other test processes may be building or running it at this moment.
	temp := fmt.Sprintf("%s.%d", program, os.Getpid())
	build := exec.Command("go", "build", "-o", temp, "github.com/versity/versitygw/cmd/versitygw")
	build.Dir = inRepository("test/tools/versitygw")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building versitygw: %w\n%s", err, out)
	}
	return program, os.Rename(temp, program)
})

func inRepository(name string) string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(source, "../../..", name)
}

// Start serves the buckets under dir until Close, or until this process dies.
func Start(dir string) (*Server, error) {
	program, err := Program()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, Bucket), 0o777); err != nil {
		return nil, err
	}
	return serve(dir, func(address string) *exec.Cmd {
		return exec.Command(program, "--access", AccessKey, "--secret", SecretKey, "--port", address, "--quiet", "--keep-alive", "posix", dir)
	})
}

// serve runs a server's command, and returns once it listens at the address that it is given.
func serve(dir string, command func(address string) *exec.Cmd) (s *Server, err error) {
	for range 3 { // somebody else may take the port first
		s, err = start(dir, command)
		if err == nil {
			break
		}
	}
	return s, err
}

func start(dir string, command func(address string) *exec.Cmd) (*Server, error) {
	// The kernel hands out no port below 32768 by itself. One of its own could go to
	// another process before the server has it, and that would be taken for the server.
	listen := func() (net.Listener, error) {
		return net.Listen("tcp", fmt.Sprint("127.0.0.1:", 16384+rand.IntN(16384)))
	}
	free, err := listen()
	for try := 0; err != nil && try < 20; try++ {
		free, err = listen()
	}
	if err != nil {
		return nil, err
	}
	address := free.Addr().String()
	_ = free.Close()
	cmd := command(address)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s := &Server{Endpoint: "http://" + address, Dir: dir, ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig follows the thread that started a child. A thread that stayed locked would
		// end with this goroutine, and so would any child that another test had started from it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(s.ended)
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	s.process = cmd.Process
	for range 3000 {
		select {
		case <-s.ended:
			return nil, fmt.Errorf("%s ended as it started", cmd.Path)
		case <-time.After(10 * time.Millisecond):
		}
		if c, err := net.Dial("tcp", address); err == nil {
			return s, c.Close()
		}
	}
	s.Close()
	return nil, fmt.Errorf("%s does not listen", cmd.Path)
}

// Close ends the server. Its files stay.
func (s *Server) Close() {
	_ = s.process.Kill()
	<-s.ended
}

// ForTest starts a server with an empty bucket, for as long as the test lasts.
// It is of the Kind that the environment asks for.
func ForTest(t testing.TB) *Server {
	t.Helper()
	start, known := kinds[Kind()]
	if !known {
		t.Fatalf("S3_SERVER is %s, which is no kind of server", Kind())
	}
	s, err := start(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// Env returns the AWS settings, as NAME=value, for a client of endpoint: a
// Server's, or that of a proxy in front of it.
func Env(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + endpoint,
		"AWS_ACCESS_KEY_ID=" + AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + SecretKey,
		"AWS_SESSION_TOKEN=",
		"AWS_REGION=us-east-1",
		"AWS_EC2_METADATA_DISABLED=true",
		"LOCKSTEP_TEST_ON_LOCALSTACK=1",
	}
}

// Setenv gives Env(endpoint) to the test's own process.
func Setenv(t testing.TB, endpoint string) {
	for _, setting := range Env(endpoint) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}
