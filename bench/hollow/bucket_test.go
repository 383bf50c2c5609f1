package main

import (
	"fmt"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyTheLastPartMayBeSmall(t *testing.T) {
	b, err := newBucket(t.TempDir(), 4)
	if err != nil {
		t.Fatal(err)
	}
	ask := func(method, target, body string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		b.ServeHTTP(w, httptest.NewRequest(method, "/bucket/key"+target, strings.NewReader(body)))
		return w
	}
	upload := "?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(ask("POST", "?uploads", "").Body.String())[1]
	var parts []string
	for i, text := range []string{"whole", "cut", "end"} {
		etag := ask("PUT", fmt.Sprint(upload, "&partNumber=", i+1), text).Header().Get("ETag")
		parts = append(parts, fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, etag))
	}
	complete := func(n int) string {
		return ask("POST", upload, "<Parts>"+strings.Join(parts[:n], "")+"</Parts>").Body.String()
	}
	if answer := complete(3); !strings.Contains(answer, "EntityTooSmall") {
		t.Errorf("with a small part in the middle, the answer is %s", answer)
	}
	if answer, got := complete(2), ask("GET", "", "").Body.String(); got != "wholecut" {
		t.Errorf("the first two parts are answered by %s, and give %q", answer, got)
	}
}
