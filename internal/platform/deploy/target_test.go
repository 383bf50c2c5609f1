package deploy

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPythonFunctionGetsOurHandlerUnlessItHasIt(t *testing.T) {
	for had, wantChanges := range map[string]int{"lambda_function.lambda_handler": 1, handler: 0} {
		function, changes := struct{ Runtime, Handler, LastUpdateStatus string }{"python3.13", had, "Successful"}, 0
		aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = &function
			if r.Method == http.MethodGet {
				answer = map[string]any{"Configuration": function}
			} else if strings.HasSuffix(r.URL.Path, "/configuration") {
				_ = json.NewDecoder(r.Body).Decode(&function)
				changes++
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		for name, value := range map[string]string{"ENDPOINT_URL_LAMBDA": aws.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
			t.Setenv("AWS_"+name, value)
		}
		_, err := Target{Function: "f", Arch: AMD64}.Deploy(t.Context(), &Code{python: "3.13"})
		aws.Close()
		if err != nil || function.Handler != handler || changes != wantChanges {
			t.Errorf("%s became %s in %d changes: %v", had, function.Handler, changes, err)
		}
	}
}

func TestLambdaIsToldTheKeyThatTheZipWasWrittenTo(t *testing.T) {
	for _, url := range []string{"s3a://code/a.zip", "s3://code//a.zip"} {
		var told struct{ S3Bucket, S3Key string }
		aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/code") {
				_ = json.NewDecoder(r.Body).Decode(&told)
			}
			_, _ = w.Write([]byte(`{"Runtime": "provided.al2023", "Configuration": {"LastUpdateStatus": "Successful"}}`))
		}))
		for name, value := range map[string]string{"ENDPOINT_URL_LAMBDA": aws.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
			t.Setenv("AWS_"+name, value)
		}
		err := Target{Zip: url, Arch: AMD64}.update(t.Context(), "f", []byte("zip"), new(Code).runtime())
		aws.Close()
		if err != nil || told.S3Bucket != "code" || told.S3Key != "a.zip" {
			t.Errorf("for %s, Lambda was told %+v: %v", url, told, err)
		}
	}
}
