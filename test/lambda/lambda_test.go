// Package lambda_test runs what `lockstep deploy` uploads under AWS's own emulator.
package lambda_test

import (
	"archive/zip"
	"bytes"
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/test/command"
	"lockstep/test/s3server"
)

const (
	workers = 3
	bucket  = "s3://" + s3server.Bucket

	lockstepSource = "../../cmd/lockstep"
)

func TestJoinsRunUnderTheEmulator(t *testing.T) {
	t.Parallel()
	env := s3server.Env(s3server.ForTest(t).Endpoint)
	env = append(env, startPlatform(t, env, lockstepSource))
	generate(t, env)
	// The second job meets processes that have served the first, as on Lambda and never in the lab.
	for _, out := range []string{"/first", "/second"} {
		joinAndVerify(t, env, bucket+out)
	}
}

func TestAProgramFromOutsideTheTreeRunsUnderTheEmulator(t *testing.T) {
	t.Parallel()
	server := s3server.ForTest(t)
	env, program := s3server.Env(server.Endpoint), moduleOfItsOwn(t, "../../examples/primes")
	env = append(env, startPlatform(t, env, program))
	command.Succeed(t, env, "run", program, "--lambda", "function", "--advertise", "127.0.0.1", "--workers", strconv.Itoa(workers), "--lifetime", "5m", "--out", bucket+"/count")
	listing, err := clientOf(server).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(s3server.Bucket), Prefix: new("count/"), Delimiter: new("/")})
	check(t, err)
	var files []string
	for _, o := range listing.Contents {
		if strings.HasSuffix(*o.Key, ".txt") {
			files = append(files, *o.Key)
		}
	}
	if len(files) != 1 {
		t.Fatalf("the output is %v", files)
	}
	if count := download(t, server, files[0]); string(count) != "78498\n" {
		t.Errorf("it counted %q primes", count)
	}
}

// clientOf is for reading what a command has written, since only versitygw keeps objects as plain files.
func clientOf(server *s3server.Server) *s3.Client {
	account := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: s3server.AccessKey, SecretAccessKey: s3server.SecretKey}, nil
	})
	return s3.New(s3.Options{BaseEndpoint: &server.Endpoint, UsePathStyle: true, Region: "us-east-1", Credentials: account})
}

func download(t *testing.T, server *s3server.Server, key string) []byte {
	object, err := clientOf(server).GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(s3server.Bucket), Key: &key})
	check(t, err)
	defer object.Body.Close()
	data, err := io.ReadAll(object.Body)
	check(t, err)
	return data
}

func TestAProgramsFunctionDoesNotLinkTheLab(t *testing.T) {
	t.Parallel()
	server := s3server.ForTest(t)
	command.Succeed(t, s3server.Env(server.Endpoint), "deploy", "../../examples/primes", "--zip", bucket+"/function.zip")
	built, err := buildinfo.ReadFile(unpack(t, download(t, server, "function.zip")))
	check(t, err)
	for _, module := range built.Deps {
		if strings.Contains(module.Path, "nftables") || strings.Contains(module.Path, "netlink") {
			t.Errorf("the function links %s", module.Path)
		}
	}
}

func TestAnExecutableForAnotherProcessorIsRefused(t *testing.T) {
	t.Parallel()
	other := map[string]string{"amd64": "arm64", "arm64": "amd64"}[runtime.GOARCH]
	if result := command.Run(t, nil, "deploy", command.Binary(t), "--arch", other, "--zip", filepath.Join(t.TempDir(), "function.zip")); result.Status != 2 {
		t.Error(result)
	}
}

// moduleOfItsOwn copies a program out of this tree.
func moduleOfItsOwn(t *testing.T, program string) string {
	dir := t.TempDir()
	tree, err := filepath.Abs("../..")
	check(t, errors.Join(err, os.CopyFS(dir, os.DirFS(program))))
	// Starting from this tree's requirements spares the test a network.
	run(t, "cp", tree+"/go.mod", tree+"/go.sum", dir)
	run(t, "go", "-C", dir, "mod", "edit", "-module", "mine", "-require", "lockstep@v0.0.0", "-replace", "lockstep="+tree)
	return dir
}

func generate(t *testing.T, env []string) {
	command.Succeed(t, env, "gen", "--out", bucket+"/data", "--variants", "100000", "--samples", "15000")
}

func joinAndVerify(t *testing.T, env []string, out string, flags ...string) {
	job := []string{"--left", bucket + "/data/variants", "--right", bucket + "/data/samples", "--on", "sample_id", "--out", out}
	join := []string{"join", "--lambda", "function", "--advertise", "127.0.0.1", "--workers", strconv.Itoa(workers), "--lifetime", "5m"}
	command.Succeed(t, env, slices.Concat(join, job, flags)...)
	command.Succeed(t, env, append([]string{"verify"}, job...)...)
}

// startPlatform deploys a program, gives env to the functions, and returns the setting by which a submitter finds them.
func startPlatform(t *testing.T, env []string, program string) (setting string) {
	p, setting := newPlatform(t)
	command.Succeed(t, append(slices.Clone(env), setting), "deploy", program, "--lambda", "function", "--arch", runtime.GOARCH)
	bootstrap := unpack(t, (<-p.code).ZipFile)
	for range workers {
		p.idle <- startSandbox(t, p.emulator, env, bootstrap)
	}
	return setting
}

// newPlatform returns one with no sandboxes yet.
func newPlatform(t *testing.T) (p *platform, setting string) {
	p = &platform{emulator: filepath.Join(t.TempDir(), "emulator"), code: make(chan code, 1), idle: make(chan string, workers)}
	run(t, "go", "-C", "../tools/emulator", "build", "-o", p.emulator, "github.com/aws/aws-lambda-runtime-interface-emulator/cmd/aws-lambda-rie")
	front := httptest.NewServer(p)
	t.Cleanup(p.calls.Wait)
	t.Cleanup(front.Close)
	return p, "AWS_ENDPOINT_URL_LAMBDA=" + front.URL
}

type code struct {
	ZipFile         []byte
	S3Bucket, S3Key string
}

// platform adds what the emulator lacks: it takes no code, has one sandbox, and makes even
// an asynchronous call wait for the handler.
type platform struct {
	emulator      string
	architecture  string // If it is empty, the function does not say.
	configuration struct{ Runtime, Handler string }
	code          chan code
	idle          chan string
	calls         sync.WaitGroup
}

func (p *platform) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/functions/function/code"):
		var update code
		_ = json.NewDecoder(r.Body).Decode(&update) // or else there is no zip to unpack
		p.code <- update
		io.WriteString(w, `{"Runtime": "provided.al2023"}`)
	case r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/functions/function/configuration"):
		_ = json.NewDecoder(r.Body).Decode(&p.configuration)
	case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/functions/function"):
		io.WriteString(w, `{"Configuration": {"LastUpdateStatus": "Successful"}}`)
	case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/functions/function/configuration") && p.architecture != "":
		io.WriteString(w, `{"Architectures": ["`+p.architecture+`"]}`)
	case r.Method == http.MethodGet: // The quota may not be read, which must not stop a job.
		w.WriteHeader(http.StatusForbidden)
	default:
		p.invoke(w, r)
	}
}

func (p *platform) invoke(w http.ResponseWriter, r *http.Request) {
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

func startSandbox(t *testing.T, emulator string, env []string, bootstrap ...string) (address string) {
	t.Helper()
	address = command.FreeAddress(t)
	cmd := exec.Command(emulator, append([]string{"--runtime-interface-emulator-address", address, "--runtime-api-address", command.FreeAddress(t)}, bootstrap...)...)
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

// unpack unpacks a zip, and returns the path of its bootstrap, which is executable if the zip says so.
func unpack(t *testing.T, packed []byte) string {
	t.Helper()
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	check(t, err)
	dir := t.TempDir()
	check(t, os.CopyFS(dir, archive))
	return filepath.Join(dir, "bootstrap")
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
