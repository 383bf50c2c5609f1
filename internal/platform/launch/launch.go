// Package launch starts workers on a function platform, and is the handler
// that the platform calls. AWS Lambda and the lab answer the same two APIs, so
// this is the only code that either of them meets.
package launch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"lockstep/internal/limits"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	callsAtOnce   = 64 // bounds the connections to the platform
	callTimeout   = 3 * time.Second
	launchTimeout = time.Minute // for retries, when the platform fails or does not answer
	// A worker that has ended counts against the quota for a moment longer, so a throttled launch is tried so often.
	throttledTries = 7
	firstPause     = 20 * time.Millisecond
	longPause      = 500 * time.Millisecond
)

// Config names a platform.
type Config struct {
	// Function is the name or ARN of the worker function.
	Function string `json:"function"`
	// Endpoints are lab hosts, each as host:port. With none, the platform is
	// AWS itself, found through the usual AWS settings.
	Endpoints []string `json:"endpoints,omitempty"`
}

// Launcher starts workers. It is safe for concurrent use.
type Launcher struct {
	function string
	client   *lambda.Client
	hosts    *hosts // nil on AWS
	starts   *rate.Limiter
	calls    chan struct{}
	quotas   map[string]*quota // by host, which is "" on AWS
}

// New returns a Launcher for a platform. Lab hosts obey only a caller with a
// certificate from authority; AWS does not need it.
func New(ctx context.Context, c Config, authority *identity.Authority) (*Launcher, error) {
	l := &Launcher{
		function: c.Function,
		starts:   rate.NewLimiter(limits.StartsPerSecond, limits.StartsAtOnce),
		calls:    make(chan struct{}, callsAtOnce),
		quotas:   map[string]*quota{"": {}},
	}
	for _, host := range c.Endpoints {
		l.quotas[host] = &quota{}
	}
	var settings aws.Config
	var err error
	if len(c.Endpoints) > 0 {
		l.hosts = newHosts(c.Endpoints)
		settings, err = hostSettings(authority)
	} else {
		settings, err = config.LoadDefaultConfig(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot set up calls to function %q: %w", c.Function, err)
	}
	if settings.Region == "" {
		return nil, fmt.Errorf("function %q is in no known region: set AWS_REGION", c.Function)
	}
	// Launch retries by itself, since it may try another host.
	l.client = lambda.NewFromConfig(settings, func(o *lambda.Options) { o.Retryer = aws.NopRetryer{} })
	return l, nil
}

// Launch asks the platform to start a worker with payload, which must be JSON.
// It returns once the platform has agreed, has throttled for about a second, or
// has failed for a minute. The worker may yet start late, twice or never.
func (l *Launcher) Launch(ctx context.Context, rank wire.Rank, payload []byte) error {
	if err := l.starts.Wait(ctx); err != nil {
		return err
	}
	giveUp := time.Now().Add(launchTimeout)
	for try, pause := 0, firstPause; ; try, pause = try+1, min(2*pause, longPause) {
		err := l.invoke(ctx, l.host(rank, try), rank, types.InvocationTypeEvent, payload)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// Every lab host gets a try, since one may have room.
		if status(err) == http.StatusTooManyRequests && (try >= throttledTries+len(l.quotas)-1 || time.Now().After(giveUp)) {
			return fmt.Errorf("%w: %w", ErrThrottled, err)
		}
		if !isTransient(err) || time.Now().After(giveUp) {
			return fmt.Errorf("cannot start rank %d as function %q: %w", rank, l.function, err)
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// host returns the lab host for a try at launching a rank, or "" on AWS.
func (l *Launcher) host(rank wire.Rank, try int) string {
	if l.hosts == nil {
		return ""
	}
	return l.hosts.pick(rank, try)
}

func (l *Launcher) invoke(ctx context.Context, host string, rank wire.Rank, how types.InvocationType, payload []byte) error {
	select {
	case l.calls <- struct{}{}:
		defer func() { <-l.calls }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	input := &lambda.InvokeInput{FunctionName: &l.function, InvocationType: how, Payload: payload}
	if l.hosts == nil {
		_, err := l.client.Invoke(ctx, input)
		return err
	}
	_, err := l.client.Invoke(ctx, input, at(host, rank))
	if err != nil && status(err) == 0 {
		l.hosts.avoid(host)
	}
	return err
}

// status returns the HTTP status behind err, or 0 if there was no answer.
func status(err error) int {
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return answer.HTTPStatusCode()
	}
	return 0
}

// isTransient reports whether the same call could succeed later.
func isTransient(err error) bool {
	if s := status(err); s != 0 {
		return s == http.StatusTooManyRequests || s == http.StatusConflict || s >= http.StatusInternalServerError
	}
	_, unsent := errors.AsType[*smithyhttp.RequestSendError](err)
	return unsent && !errors.Is(err, errWrongSecret) || errors.Is(err, context.DeadlineExceeded)
}
