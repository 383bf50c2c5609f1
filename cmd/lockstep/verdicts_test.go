package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep/internal/platform/deploy"
	"lockstep/internal/report"
)

func TestAReportThatWasCutShortIsStillTheCommandsOwn(t *testing.T) {
	file := t.TempDir() + "/run.json"
	whole, _ := json.Marshal(report.Report{Status: report.Succeeded})
	if err := os.WriteFile(file, whole[:len(whole)/2], 0o666); err != nil || !isWrittenBy("--report", file) {
		t.Errorf("it is taken for something else: %v", err)
	}
}

func TestNoMistypedFlagLeavesAnEarlierReport(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	for _, typo := range []string{"-how", "-launcher", "---how"} {
		file := t.TempDir() + "/run.json"
		os.Args = []string{"lockstep", "join", typo, "left", "--report", file}
		if reportRefusal(joinCommand(), errors.ErrUnsupported); !isWrittenBy("--report", file) {
			t.Errorf("%s has no report", typo)
		}
	}
}

func TestAnOutageOfTheModuleProxyIsNoRefusal(t *testing.T) {
	for answer, want := range map[int]report.Status{http.StatusServiceUnavailable: report.Failed, http.StatusNotFound: report.Refused} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(answer) }))
		defer proxy.Close()
		for name, value := range map[string]string{"GOPROXY": proxy.URL, "GONOPROXY": "none", "GOSUMDB": "off", "GOFLAGS": "-mod=mod", "GOMODCACHE": t.TempDir()} {
			t.Setenv(name, value)
		}
		module := t.TempDir()
		os.WriteFile(module+"/go.mod", []byte("module ours\nrequire example.test/rates v1.0.0\n"), 0o666)
		os.WriteFile(module+"/main.go", []byte("package main\nimport _ \"example.test/rates\"\nfunc main() {}\n"), 0o666)
		root := rootCommand()
		root.SetArgs([]string{"run", module, "--out", module + "/out", "--workers", "1"})
		if err := root.ExecuteContext(t.Context()); statusOf(err) != want {
			t.Errorf("with status %d it has %s: %v", answer, statusOf(err), err)
		}
	}
}

func TestAFunctionsProcessorIsFoundThroughThrottlingAndWithTheRightsOfDeploy(t *testing.T) {
	var questions atomic.Int32
	lambda := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/denied/configuration") {
			w.WriteHeader(http.StatusForbidden)
		} else if strings.Contains(r.URL.Path, "/throttled") && questions.Add(1) <= 3 {
			w.Header().Set("X-Amzn-Errortype", "TooManyRequestsException")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		w.Write([]byte(`{"Architectures": ["arm64"], "Configuration": {"Architectures": ["arm64"]}}`))
	}))
	defer lambda.Close()
	for name, value := range map[string]string{"ENDPOINT_URL": lambda.URL, "REGION": "us-east-1", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	for _, function := range []string{"denied", "throttled"} {
		if arch, err := deploy.ArchOf(t.Context(), function); arch != deploy.ARM64 {
			t.Errorf("%s has %q: %v", function, arch, err)
		}
	}
}
