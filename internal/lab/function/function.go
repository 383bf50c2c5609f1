// Package function answers the two HTTP APIs of AWS Lambda that Lockstep uses:
// Invoke, which a launcher calls, and the runtime API, which a worker calls.
package function

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/wire"
	"lockstep/internal/python/library"
	"lockstep/internal/report/event"
)

// maxPayload is Lambda's limit for an asynchronous invocation.
const maxPayload = 1 << 20

// ErrThrottled means that the function has as many workers as it may.
var ErrThrottled = errors.New("the function's concurrency quota is used up")

// Invocation is one request for a worker.
type Invocation struct {
	Rank    wire.Rank // a hint for aiming faults
	Payload []byte
}

// Platform runs a function.
type Platform interface {
	// Invoke does not wait for the worker, and its only error is ErrThrottled.
	Invoke(Invocation) error
	// AtQuota reports whether the function has as many workers as it may.
	AtQuota() bool
	// Capacity returns how many workers the function is set up to run at once.
	Capacity() int
	// Quota returns how many it may run at once, or zero if there is no limit.
	Quota() int
	// Memory returns the bytes that a worker has.
	Memory() int64
	// Crash is as in package launch, if the worker is one of this platform's.
	Crash(job string, worker wire.Incarnation) (crash string, known bool)
}

// Invoker answers Invoke for one function, and the questions about its size, its quota and its crashes. A synchronous
// call is throttled as on Lambda, but starts no worker: a launcher makes one only
// to ask about the quota.
func Invoker(name string, platform Platform) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /2015-03-31/functions/{name}/invocations", func(w http.ResponseWriter, r *http.Request) {
		payload, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPayload))
		call := Invocation{event.NoRank, payload}
		if rank, err := strconv.ParseInt(r.Header.Get(launch.RankHeader), 10, 32); err == nil {
			call.Rank = wire.Rank(rank)
		}
		synchronous := r.Header.Get("X-Amz-Invocation-Type") != "Event"
		switch {
		case r.PathValue("name") != name:
			refuse(w, http.StatusNotFound, "ResourceNotFoundException", "this lab has only the function "+name)
		case err != nil:
			refuse(w, http.StatusRequestEntityTooLarge, "RequestTooLargeException", err.Error())
		case len(payload) > 0 && !json.Valid(payload):
			refuse(w, http.StatusBadRequest, "InvalidRequestContentException", "the payload is not JSON")
		case launch.LacksFolder(r):
			refuse(w, launch.StatusLacksFolder, "ResourceConflictException", "this lab host lacks the job's output folder, or has it read-only")
		case synchronous && !platform.AtQuota():
			w.WriteHeader(http.StatusOK)
		case synchronous || platform.Invoke(call) != nil:
			refuse(w, http.StatusTooManyRequests, "TooManyRequestsException", ErrThrottled.Error())
		default:
			w.WriteHeader(http.StatusAccepted)
		}
	})
	mux.HandleFunc("GET /2019-09-30/functions/{name}/concurrency", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]int{"ReservedConcurrentExecutions": platform.Capacity()})
	})
	mux.HandleFunc("GET /2015-03-31/functions/{name}/configuration", func(w http.ResponseWriter, r *http.Request) {
		answer := map[string]any{"MemorySize": platform.Memory() >> 20}
		if imports, asked := r.Header[launch.ImportsHeader]; asked {
			// Without a Python there is no answer, and the job's workers will say why.
			if libraries, err := library.Find(r.Context(), library.Program{Imports: strings.Fields(imports[0])}); err == nil {
				answer["CodeSha256"] = libraries.Hash()
			}
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
	mux.HandleFunc("GET /2016-08-19/account-settings", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]map[string]int{"AccountLimit": {"ConcurrentExecutions": platform.Quota()}})
	})
	mux.HandleFunc("GET "+launch.CrashPath+"{job}/{worker}", func(w http.ResponseWriter, r *http.Request) {
		worker, _ := strconv.ParseUint(r.PathValue("worker"), 10, 64) // No worker of a job has zero.
		crash, known := platform.Crash(r.PathValue("job"), wire.Incarnation(worker))
		if !known {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, crash)
	})
	return mux
}

func refuse(w http.ResponseWriter, status int, kind, message string) {
	w.Header().Set("X-Amzn-Errortype", kind)
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"message": message})
}
