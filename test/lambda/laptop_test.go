package lambda_test

import (
	"bytes"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/s3server"
)

// The steps of docs/lambda.md, with the template's own commands for the services.
func TestTheInstalledCommandAloneSetsUpAFunctionAndItsServices(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	command.Succeed(t, []string{"PATH="}, "deploy", "--arch", runtime.GOARCH, "--zip", dir+"/lambda.zip", "--template", dir+"/template.yaml")
	template, err := os.ReadFile(dir + "/template.yaml")
	check(t, err)
	if source, _ := os.ReadFile("../../deploy/lambda/template.yaml"); !bytes.Equal(template, source) {
		t.Error("the template is not the tree's")
	}
	packed, err := os.ReadFile(dir + "/lambda.zip")
	check(t, err)
	bootstrap, secret := unpack(t, packed), "LOCKSTEP_SECRET="+strings.Repeat("5a", 32)

	rendezvous, relay := command.FreeAddress(t), command.FreeAddress(t)
	here := strings.NewReplacer("${Address}:7402", relay, ":7402", relay, ":7400", rendezvous, ":7401", command.FreeAddress(t))
	for line := range strings.Lines(string(template)) {
		if args, isService := strings.CutPrefix(strings.TrimSpace(line), "service "); isService {
			service := command.New(t.Context(), bootstrap, []string{secret}, strings.Fields(here.Replace(args))...)
			check(t, service.Start())
			t.Cleanup(func() { service.Wait() })
		}
	}

	env := s3server.Env(s3server.ForTest(t).Endpoint)
	p, setting := newPlatform(t)
	for range workers {
		p.idle <- startSandbox(t, p.emulator, env, bootstrap)
	}
	generate(t, env)
	job := []string{"--left", bucket + "/data/variants", "--right", bucket + "/data/samples", "--on", "sample_id", "--out", bucket + "/out"}
	command.Succeed(t, append(env, setting, secret), slices.Concat([]string{"join", "--lambda", "function", "--rendezvous", rendezvous, "--workers", strconv.Itoa(workers), "--lifetime", "5m"}, job)...)
	command.Succeed(t, env, append([]string{"verify"}, job...)...)
}
