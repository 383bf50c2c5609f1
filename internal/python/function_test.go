package python

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestTheCheckOfTheFunctionOutlastsAnOutageThatOneQuestionDoesNot(t *testing.T) {
	until := time.Now().Add(8 * time.Second)
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(until) {
			panic(http.ErrAbortHandler)
		}
		io.WriteString(w, `{"CodeSha256": "code"}`)
	}))
	defer aws.Close()
	for name, value := range map[string]string{"ENDPOINT_URL_LAMBDA": aws.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	if err := checkFunction(t.Context(), Args{Remote: &Remote{Libraries: "code", Function: "f"}}); err != nil {
		t.Error(err)
	}
}
