package launch_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/wire"
)

func TestLambdasCapacityIsTheFunctionsOrElseTheAccounts(t *testing.T) {
	for function, want := range map[string]int{`{"ReservedConcurrentExecutions": 40}`: 40, `{}`: 900} {
		aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/concurrency") {
				io.WriteString(w, function)
			} else {
				io.WriteString(w, `{"AccountLimit": {"ConcurrentExecutions": 1000, "UnreservedConcurrentExecutions": 900}}`)
			}
		}))
		defer aws.Close()
		useLambda(t, aws.URL)
		launcher, err := launch.New(t.Context(), launch.Config{Function: "f"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := launcher.Capacity(t.Context()); got != want {
			t.Errorf("got %d and %v, not %d", got, err, want)
		}
	}
}

func TestSeveralFunctionsShareTheWorkersAndEachHasItsOwnLimits(t *testing.T) {
	var mu sync.Mutex
	started := map[string]int{}
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		function, call := path.Base(path.Dir(r.URL.Path)), path.Base(r.URL.Path)
		switch {
		case call == "concurrency":
			io.WriteString(w, map[string]string{"a": `{"ReservedConcurrentExecutions": 1200}`, "b": `{}`, "c": `{}`}[function])
		case call == "configuration":
			io.WriteString(w, map[bool]string{true: `{"MemorySize": 1024, "Timeout": 1800, "CodeSha256": "old"}`, false: `{"MemorySize": 2048, "Timeout": 1200, "CodeSha256": "new"}`}[function == "b"])
		case call != "invocations":
			io.WriteString(w, `{"AccountLimit": {"UnreservedConcurrentExecutions": 2200}}`)
		case r.Header.Get("X-Amz-Invocation-Type") == "Event":
			mu.Lock()
			defer mu.Unlock()
			started[function]++
		case function == "c":
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer aws.Close()
	useLambda(t, aws.URL)
	launcher, err := launch.New(t.Context(), launch.Config{Function: "a, b,c,a"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for rank := range wire.Rank(30) {
		if err := launcher.Launch(t.Context(), rank, []byte("{}")); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(started, map[string]int{"a": 10, "b": 10, "c": 10}) {
		t.Errorf("it started %v", started)
	}
	memory, lifetime := launcher.Size(t.Context())
	if workers, err := launcher.Capacity(t.Context()); workers != 3300 || memory != 1<<30 || lifetime != 20*time.Minute {
		t.Errorf("there is room for %d workers of %d bytes that live %v: %v", workers, memory, lifetime, err)
	}
	if code, err := launcher.Libraries(t.Context(), nil); code != "new old" {
		t.Errorf("their code is %q: %v", code, err)
	}
	if launcher.AtQuota(t.Context(), 1) || !launcher.AtQuota(t.Context(), 2) {
		t.Error("one function's quota is taken for another's")
	}
}

func useLambda(t *testing.T, url string) {
	for name, value := range map[string]string{"ENDPOINT_URL_LAMBDA": url, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}
