package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"

	"lockstep/test/command"
)

// answering returns the URL of a server that has one status for every request.
func answering(t *testing.T, status int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnOutageOfPipsIndexIsNoRefusal(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/program.py", []byte("def step(r): pass\n"), 0o666); err != nil {
		t.Fatal(err)
	}
	for answer, status := range map[int]int{http.StatusServiceUnavailable: 1, http.StatusTooManyRequests: 1, http.StatusNotFound: 2} {
		env := []string{
			"LOCKSTEP_PYTHON=" + command.Python(t), "PIP_INDEX_URL=" + answering(t, answer), "PIP_RETRIES=0",
			"PIP_CONFIG_FILE=" + os.DevNull, "PIP_EXTRA_INDEX_URL=", "PIP_FIND_LINKS=", "PIP_NO_INDEX=0", "no_proxy=*",
		}
		expect(t, command.Run(t, env, "deploy", dir+"/program.py", "--zip", dir+"/code.zip", "--arch", runtime.GOARCH), status, "installing wheels", "pyarrow")
	}
}

func TestARefusalIsAFailureIfAnOutageMadeTheCommandGuessTheProcessor(t *testing.T) {
	t.Parallel()
	const refused = "give an s3:// URL"
	run := func(answer int, more ...string) command.Result {
		env := []string{"AWS_ENDPOINT_URL=" + answering(t, answer), "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret", "AWS_EC2_METADATA_DISABLED=true"}
		return command.Run(t, env, append([]string{"run", command.Binary(t), "--lambda", "worker", "--out", t.TempDir(), "--workers", "1"}, more...)...)
	}
	expect(t, run(http.StatusServiceUnavailable), 1, "a wrong guess", refused)
	expect(t, run(http.StatusServiceUnavailable, "--arch", runtime.GOARCH), 2, refused)
	expect(t, run(http.StatusForbidden), 2, refused) // Trying again would not help.
}
