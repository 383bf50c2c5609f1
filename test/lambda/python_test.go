package lambda_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/s3server"
)

// The function is started by AWS's own client for Python, under a Python that has no packages.
func TestAPythonProgramRunsUnderTheEmulatorWithItsRequirements(t *testing.T) {
	t.Parallel()
	pip, dir, server := command.Python(t), t.TempDir(), s3server.ForTest(t)
	program, bare, client := dir+"/mine/alleles.py", dir+"/bare/bin/python", dir+"/client"
	check(t, os.CopyFS(dir+"/mine", os.DirFS("../../examples/alleles")))
	run(t, pip, "-m", "venv", "--without-pip", dir+"/bare")
	run(t, pip, "-m", "pip", "install", "--target", client, "awslambdaric==4.2.3")
	printed, err := exec.Command(bare, "-c", "import sys; print(*sys.version_info[:2], sep='.')").Output()
	check(t, err)
	version := strings.TrimSpace(string(printed))

	p, setting := newPlatform(t)
	env := append(s3server.Env(server.Endpoint), setting)
	command.Succeed(t, append(slices.Clone(env), "LOCKSTEP_PYTHON="+pip), "deploy", program, "--lambda", "function",
		"--zip", bucket+"/code.zip", "--arch", runtime.GOARCH, "--python-version", version)
	code := <-p.code
	if code.S3Bucket != s3server.Bucket || p.configuration.Runtime != "python"+version {
		t.Fatalf("the function has the code in %q and the runtime %q", code.S3Bucket, p.configuration.Runtime)
	}
	files := filepath.Join(server.Dir, s3server.Bucket)
	packed, err := os.ReadFile(filepath.Join(files, code.S3Key))
	check(t, err)
	task := filepath.Dir(unpack(t, packed))
	for range workers {
		settings := []string{"PYTHONPATH=" + task + ":" + client, "TMPDIR=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true"}
		p.idle <- startSandbox(t, p.emulator, slices.Concat(env, settings), bare, "-m", "awslambdaric", p.configuration.Handler)
	}

	generate(t, env)
	for _, out := range []string{"/first", "/second"} { // in new sandboxes, and in used ones
		command.Succeed(t, env, "run", program, "--lambda", "function", "--advertise", "127.0.0.1",
			"--workers", strconv.Itoa(workers), "--lifetime", "5m", "--args", bucket+"/data", "--out", bucket+out)
		check(t, duck.CompareAlleles(files+"/data", files+out))
	}
}
