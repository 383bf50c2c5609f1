package function_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"lockstep/internal/lab/function"
)

func TestOnlyTheWorkerGetsItsInvocation(t *testing.T) {
	runtime, other := function.NewRuntime(func() {}), function.NewRuntime(func() {})
	next := func(path string) string {
		answer := httptest.NewRecorder()
		runtime.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path+"/2018-06-01/runtime/invocation/next", nil))
		return answer.Body.String()
	}
	returned := runtime.Deliver(function.Delivery{Payload: []byte("ticket")})
	for _, guess := range []string{"", other.Path, runtime.Path[:len(runtime.Path)-1]} {
		if next(guess) == "ticket" {
			t.Fatalf("a stranger got the ticket at %q", guess)
		}
	}
	if got := next(runtime.Path); got != "ticket" {
		t.Errorf("the worker got %q", got)
	}
	next("")
	select {
	case <-returned:
		t.Error("a stranger ended the worker's invocation")
	default:
	}
}
