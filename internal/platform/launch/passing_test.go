package launch_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/platform/launch"
)

// faultyLambda returns a Launcher for a stand-in that works whenever fault gives no status.
func faultyLambda(t *testing.T, fault func(http.Header, *http.Request) (status int, code string)) *launch.Launcher {
	t.Helper()
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, code := fault(w.Header(), r); status != 0 {
			w.Header().Set("X-Amzn-Errortype", code)
			w.WriteHeader(status)
		}
		io.WriteString(w, `{"ReservedConcurrentExecutions": 40, "MemorySize": 1024, "CodeSha256": "code"}`)
	}))
	t.Cleanup(aws.Close)
	useLambda(t, aws.URL)
	launcher, err := launch.New(t.Context(), launch.Config{Function: "f"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return launcher
}

// everyCall has each call of a new Launcher succeed.
func everyCall(t *testing.T, launcher func(*testing.T) *launch.Launcher) {
	t.Helper()
	if err := launcher(t).Launch(t.Context(), 0, []byte("{}")); err != nil {
		t.Error(err)
	}
	if workers, err := launcher(t).Capacity(t.Context()); workers != 40 {
		t.Errorf("there is room for %d: %v", workers, err)
	}
	if bytes, _ := launcher(t).Size(t.Context()); bytes != 1<<30 {
		t.Errorf("a worker has %d bytes", bytes)
	}
	if code, err := launcher(t).Libraries(t.Context(), nil); code != "code" {
		t.Errorf("the code is %q: %v", code, err)
	}
}

func TestEveryCallOutlastsAnErrorOfLambdaThatPasses(t *testing.T) {
	for status, code := range map[int]string{429: "TooManyRequestsException", 500: "ServiceException", 400: "ThrottlingException"} {
		everyCall(t, func(t *testing.T) *launch.Launcher {
			var calls atomic.Int32
			return faultyLambda(t, func(http.Header, *http.Request) (int, string) {
				if calls.Add(1) > 4 {
					return 0, ""
				}
				return status, code
			})
		})
	}
}

func TestEveryCallIsMadeAgainByLambdasClock(t *testing.T) {
	for _, ahead := range []time.Duration{6 * time.Minute, -2 * time.Hour} {
		everyCall(t, func(t *testing.T) *launch.Launcher {
			return faultyLambda(t, func(reply http.Header, r *http.Request) (int, string) {
				now := time.Now().Add(ahead).UTC()
				reply.Set("Date", now.Format(http.TimeFormat))
				if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() > 5*time.Minute {
					return 403, "InvalidSignatureException"
				}
				return 0, ""
			})
		})
	}
}

func TestEveryCallRenewsCredentialsThatLambdaFindsExpired(t *testing.T) {
	settings := filepath.Join(t.TempDir(), "config")
	const process = `printf '{"Version": 1, "AccessKeyId": "key%s", "SecretAccessKey": "secret", "Expiration": "2999-01-01T00:00:00Z"}' $$`
	if err := os.WriteFile(settings, []byte("[profile renewed]\ncredential_process = "+process+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CONFIG_FILE", settings)
	t.Setenv("AWS_PROFILE", "renewed")
	everyCall(t, func(t *testing.T) *launch.Launcher {
		var first atomic.Value
		faultyLambda(t, func(_ http.Header, r *http.Request) (int, string) {
			key, _, _ := strings.Cut(r.Header.Get("Authorization"), "/")
			if first.CompareAndSwap(nil, key); first.Load() == key {
				return 403, "ExpiredTokenException"
			}
			return 0, ""
		})
		t.Setenv("AWS_ACCESS_KEY_ID", "") // It would come before the profile's.
		launcher, err := launch.New(t.Context(), launch.Config{Function: "f"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return launcher
	})
}

func TestWhatLambdaRefusesForGoodIsAskedOnce(t *testing.T) {
	for _, code := range []string{"AccessDeniedException", "InvalidSignatureException", "ExpiredTokenException"} {
		var calls atomic.Int32
		launcher := faultyLambda(t, func(http.Header, *http.Request) (int, string) {
			calls.Add(1)
			return 403, code
		})
		if _, err := launcher.Capacity(t.Context()); err == nil || launcher.Launch(t.Context(), 0, []byte("{}")) == nil || calls.Load() != 2 {
			t.Errorf("after %d calls that got %s: %v", calls.Load(), code, err)
		}
	}
}
