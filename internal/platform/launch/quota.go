package launch

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"lockstep/internal/proto/wire"
)

// ErrThrottled is wrapped by the error of a Launch that found the function at its quota.
var ErrThrottled = errors.New("the function is at its concurrency quota")

const (
	// probePayload is an invocation from which Serve returns at once.
	probePayload = `"probe"`
	// quotaLasts is how long one answer about the quota serves all who ask.
	quotaLasts = time.Second
)

// quota is what one function, or one lab host, said last.
type quota struct {
	mu      sync.Mutex
	status  int
	expires time.Time
}

// AtQuota reports whether an invocation for a rank would have to wait for a
// place. Of lab hosts, one with room is enough, and the rank's next launch goes there.
func (l *Launcher) AtQuota(ctx context.Context, rank wire.Rank) (full bool) {
	for try := range l.choices() {
		to := l.target(rank, try)
		switch l.ask(ctx, to, rank) {
		case http.StatusTooManyRequests:
			full = true
		case 0: // It did not answer, which leaves it to the others.
		default:
			if l.hosts != nil {
				l.hosts.sendNext(rank, to.host)
			}
			return false
		}
	}
	return full
}

// ask returns the status with which a platform answers a call, or 0. Lambda tells only
// a synchronous caller of its quota, so this calls the function with a payload that starts no worker.
func (l *Launcher) ask(ctx context.Context, to target, rank wire.Rank) int {
	q := l.quotas[to]
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Now().After(q.expires) {
		q.status = http.StatusOK
		if err := l.invoke(ctx, to, rank, types.InvocationTypeRequestResponse, []byte(probePayload)); err != nil {
			q.status = status(err)
		}
		q.expires = time.Now().Add(quotaLasts)
	}
	return q.status
}
