package verify

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPartitionCannotBeCheckedIfItsTablesLogMayNotBeLookedFor(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	for root, want := range map[string]string{"table/p=a": "may not be looked for", "team=x/table": "<nil>"} {
		if err := new(stores).checkAncestors(t.Context(), "s3://bucket/"+root); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, and not %s", root, err, want)
		}
	}
}
