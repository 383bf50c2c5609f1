package lambda_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/build"
	"lockstep/test/command"
	"lockstep/test/s3server"
)

func TestAFunctionRunsOnlyTheSourceThatWasSubmitted(t *testing.T) {
	t.Parallel()
	env, program := s3server.Env(s3server.ForTest(t).Endpoint), moduleOfItsOwn(t, "../../examples/primes")
	env = append(env, startPlatform(t, env, program))
	submit := func(what, out string) command.Result {
		return command.Run(t, env, "run", what, "--lambda", "function", "--advertise", "127.0.0.1", "--workers", strconv.Itoa(workers), "--lifetime", "5m", "--out", bucket+out)
	}
	if result := submit(moduleOfItsOwn(t, "../../examples/primes"), "/copy"); result.Status != 0 {
		t.Fatal(result)
	}
	// Other bytes are refused even if they are of the same source, since nothing shows that they do the same.
	executable := filepath.Join(t.TempDir(), "program")
	run(t, "go", "build", "-C", program, "-o", executable)
	if result := submit(executable, "/other"); result.Status != 2 || !strings.Contains(result.Stderr, "lockstep deploy") {
		t.Error(result)
	}

	text, err := os.ReadFile(program + "/main.go")
	check(t, errors.Join(err, os.WriteFile(program+"/main.go", bytes.ReplaceAll(text, []byte("1_000_000"), []byte("100")), 0o666)))
	if result := submit(program, "/edited"); result.Status != 2 || !strings.Contains(result.Stderr, "lockstep deploy") {
		t.Error(result)
	}
}

// The submitter's executable is for this machine, and the job names the one that deploy builds for the function's processor.
func TestAJobNamesTheExecutableForItsFunctionsProcessor(t *testing.T) {
	t.Parallel()
	other := map[string]string{"amd64": "arm64", "arm64": "amd64"}[runtime.GOARCH]
	server, program := s3server.ForTest(t), moduleOfItsOwn(t, "../../examples/primes")
	p, setting := newPlatform(t)
	p.architecture = map[string]string{"amd64": "x86_64", "arm64": "arm64"}[other]
	env := append(s3server.Env(server.Endpoint), setting)
	// Only this machine's workers can be run here, and they are not the job's.
	command.Succeed(t, env, "deploy", program, "--lambda", "function", "--arch", runtime.GOARCH)
	p.idle <- startSandbox(t, p.emulator, env, unpack(t, (<-p.code).ZipFile))
	result := command.Run(t, env, "run", program, "--lambda", "function", "--advertise", "127.0.0.1", "--workers", "1", "--lifetime", "5m", "--out", bucket+"/out")

	command.Succeed(t, env, "deploy", program, "--lambda", "function", "--arch", other)
	hash, err := build.Of(unpack(t, (<-p.code).ZipFile))
	check(t, err)
	if result.Status != 2 || !strings.Contains(result.Stderr, "names "+hash) {
		t.Errorf("want a refusal that names %s from %s", hash, result)
	}
}

func TestAFunctionIsBuiltWithGosOwnSettings(t *testing.T) {
	t.Parallel()
	program := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":   "module mine\n\ngo 1.26\n",
		"new.go":   "//go:build grch38\n\npackage main\n\nfunc main() { println(\"GRCh38\") }\n",
		"old.go":   "//go:build !grch38\n\npackage main\n\nfunc main() { println(\"GRCh37\") }\n",
		"settings": "GOFLAGS=-tags=grch38\n",
	} {
		check(t, os.WriteFile(filepath.Join(program, name), []byte(text), 0o666))
	}
	command.Succeed(t, []string{"GOFLAGS=", "GOENV=" + program + "/settings"}, "deploy", program, "--zip", program+"/function.zip")
	packed, err := os.ReadFile(program + "/function.zip")
	check(t, err)
	if bootstrap, _ := os.ReadFile(unpack(t, packed)); !bytes.Contains(bootstrap, []byte("GRCh38")) {
		t.Error("the function was built without the tag")
	}
}
