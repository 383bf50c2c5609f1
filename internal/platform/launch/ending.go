package launch

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"lockstep/internal/proto/wire"
)

// CrashPath is where a lab host answers Crash, under the job and the incarnation.
const CrashPath = "/lockstep/crashes/"

// endedOnLambda is all that can be known there. Lambda tells only its logs how an asynchronous invocation has ended. But it
// kills a process before its deadline only for its memory, and a machine that it loses closes no connection.
const endedOnLambda = "was killed for its memory, or crashed: see the function's logs, and give it more memory"

// KilledAtStart is a lab host's answer for a ticket whose last worker somebody killed before it had a rank. That is no crash.
const KilledAtStart = "was killed as it started"

// Crash says what a lost worker did to end its own process, or nothing if it is not known to be at fault.
// If hungUp is set, its kernel has closed its connection before its deadline, and it has not said why.
func (l *Launcher) Crash(ctx context.Context, job wire.Job, worker wire.Peer, hungUp bool) string {
	if l.hosts == nil {
		if hungUp {
			return endedOnLambda
		}
		return ""
	}
	for i := range l.hosts.all {
		host := l.hosts.all[(int(worker.Rank)+i)%len(l.hosts.all)]
		if crash, known := l.askHost(ctx, fmt.Sprintf("https://%s%s%s/%d", host, CrashPath, job, uint64(worker.Incarnation))); known {
			return crash
		}
	}
	return ""
}

func (l *Launcher) askHost(ctx context.Context, url string) (answer string, known bool) {
	const longest = 1 << 10
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", false
	}
	reply, err := l.client.Options().HTTPClient.Do(request)
	if err != nil {
		return "", false
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, longest))
	return string(body), err == nil && reply.StatusCode == http.StatusOK
}
