package table

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestALogThatMayNotBeListedIsRefusedIfItIsSeenToExist(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/bucket/delta/_delta_log/_last_checkpoint" {
			w.WriteHeader(http.StatusForbidden)
		}
		w.Header().Set("ETag", "version")
		w.Write([]byte("{}"))
	}))
	defer server.Close()
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	f, delta, local := new(fileFinder), formats[0], t.TempDir()
	if err := os.Mkdir(local+"/"+delta.log, 0); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"in a bucket":    f.checkLog(t.Context(), "s3://bucket/delta", delta),
		"in a directory": f.checkUnlistedLog(t.Context(), local, delta), // The test's user may be one who can list anything.
	} {
		if err == nil || !strings.Contains(err.Error(), "is a Delta table") {
			t.Errorf("%s, it gives %v", name, err)
		}
	}
	if err := f.checkLog(t.Context(), "s3://bucket/plain", delta); err != nil {
		t.Errorf("a table above which all is forbidden is refused: %v", err)
	}
}
