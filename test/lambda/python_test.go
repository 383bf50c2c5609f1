package lambda_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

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
	versions, err := filepath.Abs("../../python/constraints-test.txt")
	check(t, err)
	run(t, pip, "-m", "pip", "install", "--constraint", versions, "--target", client, "awslambdaric")
	printed, err := exec.Command(bare, "-c", "import sys; print(*sys.version_info[:2], sep='.')").Output()
	check(t, err)
	// This machine's Python stands in for the runtime's, and may be older than any that deploy takes. So pip fetches the wheels for it.
	const version = "3.13"
	script := `#!/bin/bash
[[ "$*" = *"--python-version ` + version + ` "* ]] && exec "` + pip + `" "$@" --python-version ` + string(printed)
	run(t, "sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, dir+"/python", script)

	p, setting := newPlatform(t)
	env := append(s3server.Env(server.Endpoint), setting)
	command.Succeed(t, append(slices.Clone(env), "LOCKSTEP_PYTHON="+dir+"/python", "PIP_CONSTRAINT="+versions), "deploy", program, "--lambda", "function",
		"--zip", bucket+"/code.zip", "--arch", runtime.GOARCH, "--python-version", version)
	code := <-p.code
	if code.S3Bucket != s3server.Bucket || p.configuration.Runtime != "python"+version {
		t.Fatalf("the function has the code in %q and the runtime %q", code.S3Bucket, p.configuration.Runtime)
	}
	task := filepath.Dir(unpack(t, download(t, server, code.S3Key)))
	for range workers {
		settings := []string{"PYTHONPATH=" + task + ":" + client, "TMPDIR=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true"}
		p.idle <- startSandbox(t, p.emulator, slices.Concat(env, settings), bare, "-m", "awslambdaric", p.configuration.Handler)
	}

	generate(t, env)
	data := downloadAll(t, server, "data")
	for _, out := range []string{"first", "second"} { // in new sandboxes, and in used ones
		command.Succeed(t, env, "run", program, "--lambda", "function", "--advertise", "127.0.0.1",
			"--workers", strconv.Itoa(workers), "--lifetime", "5m", "--args", bucket+"/data", "--out", bucket+"/"+out)
		check(t, duck.CompareAlleles(data, downloadAll(t, server, out)))
	}
}

// downloadAll returns a directory with the objects below a name, of which there must be few.
func downloadAll(t *testing.T, server *s3server.Server, name string) string {
	listing, err := clientOf(server).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(s3server.Bucket), Prefix: new(name + "/")})
	check(t, err)
	dir := t.TempDir()
	for _, o := range listing.Contents {
		path := filepath.Join(dir, *o.Key)
		check(t, os.MkdirAll(filepath.Dir(path), 0o777))
		check(t, os.WriteFile(path, download(t, server, *o.Key), 0o666))
	}
	return filepath.Join(dir, name)
}
