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
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"lockstep/internal/awserror"
	"lockstep/internal/limits"
	"lockstep/internal/net/route"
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
	// Function is the name or ARN of the worker function, or several as Functions reads them.
	Function string `json:"function"`
	// Endpoints are lab hosts, each as host:port. With none, the platform is
	// AWS itself, found through the usual AWS settings.
	Endpoints []string `json:"endpoints,omitempty"`
	// Scheduled says that workers wait in a batch scheduler's queue. A start may take
	// minutes there, and a place that is given back goes to whoever is next.
	Scheduled bool `json:"scheduled,omitempty"`
	// Unpaced says that the platform starts any number of workers at once. Lambda and its model do not.
	Unpaced bool `json:"unpaced,omitempty"`
}

// Functions returns the names or ARNs in a list with commas between them, each once. There is always one, if only "".
func Functions(list string) (functions []string) {
	for name := range strings.SplitSeq(list, ",") {
		if name = strings.TrimSpace(name); !slices.Contains(functions, name) {
			functions = append(functions, name)
		}
	}
	return functions
}

// A target is where a call goes. On AWS it has no host.
type target struct{ function, host string }

// Launcher starts workers. It is safe for concurrent use.
type Launcher struct {
	functions []string // of lab hosts, only one
	client    *lambda.Client
	hosts     *hosts                   // nil on AWS
	starts    map[string]*rate.Limiter // by function
	calls     chan struct{}
	quotas    map[target]*quota

	credentials awserror.Credentials
}

// New returns a Launcher for a platform. Lab hosts obey only a caller with a
// certificate from authority; AWS does not need it.
func New(ctx context.Context, c Config, authority *identity.Authority) (*Launcher, error) {
	l := &Launcher{
		functions: Functions(c.Function),
		starts:    map[string]*rate.Limiter{},
		calls:     make(chan struct{}, callsAtOnce),
		quotas:    map[target]*quota{},
	}
	for _, function := range l.functions {
		l.starts[function] = rate.NewLimiter(limits.StartsPerSecond, limits.StartsAtOnce)
		if c.Unpaced {
			l.starts[function].SetLimit(rate.Inf)
		}
		if len(c.Endpoints) == 0 {
			l.quotas[target{function: function}] = &quota{}
		}
	}
	for _, host := range c.Endpoints {
		l.quotas[target{l.functions[0], host}] = &quota{}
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

// UseGrid says, before the first launch, that the job's ranks form a grid. Only lab hosts can be chosen for that.
func (l *Launcher) UseGrid(ranks int) {
	if l.hosts != nil {
		l.hosts.grid = route.NewTopology(ranks, true)
	}
}

// Launch asks the platform to start a worker with payload, which must be JSON.
// It returns once the platform has agreed, has throttled for about a second, or
// has failed for a minute. The worker may yet start late, twice or never.
func (l *Launcher) Launch(ctx context.Context, rank wire.Rank, payload []byte) error {
	if err := l.starts[l.function(rank)].Wait(ctx); err != nil {
		return err
	}
	giveUp := time.Now().Add(launchTimeout)
	for try, pause := 0, firstPause; ; try, pause = try+1, min(2*pause, longPause) {
		err := l.invoke(ctx, l.target(rank, try), rank, types.InvocationTypeEvent, payload)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// Every lab host gets a try, since one may have room.
		if status(err) == http.StatusTooManyRequests && (try >= throttledTries+l.choices()-1 || time.Now().After(giveUp)) {
			return fmt.Errorf("%w: %w", ErrThrottled, err)
		}
		if !isTransient(err) || time.Now().After(giveUp) {
			return fmt.Errorf("cannot start rank %d as function %q: %w", rank, l.function(rank), err)
		}
		if err := sleepUpTo(ctx, pause); err != nil {
			return err
		}
	}
}

func sleepUpTo(ctx context.Context, pause time.Duration) error {
	select {
	case <-time.After(pause/2 + rand.N(pause/2)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// function returns the one that runs a rank's workers. Lambda's rate of starts is for each function, so they take turns.
func (l *Launcher) function(rank wire.Rank) string {
	return l.functions[uint(rank)%uint(len(l.functions))]
}

// target returns that of a try at launching a rank.
func (l *Launcher) target(rank wire.Rank, try int) target {
	if l.hosts == nil {
		return target{function: l.function(rank)}
	}
	return target{l.functions[0], l.hosts.pick(rank, try)}
}

// choices returns how many targets a rank has.
func (l *Launcher) choices() int {
	if l.hosts == nil {
		return 1
	}
	return len(l.hosts.all) + 1 // Its own host comes first, and again in turn.
}

func (l *Launcher) invoke(ctx context.Context, to target, rank wire.Rank, how types.InvocationType, payload []byte) error {
	select {
	case l.calls <- struct{}{}:
		defer func() { <-l.calls }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	input := &lambda.InvokeInput{FunctionName: &to.function, InvocationType: how, Payload: payload}
	if l.hosts == nil {
		_, err := l.client.Invoke(ctx, input)
		return l.credentials.After(ctx, l.client.Options().Credentials, err)
	}
	_, err := l.client.Invoke(ctx, input, at(to.host, rank), l.hosts.askForFolder(ctx))
	if err != nil && (status(err) == 0 || status(err) == StatusLacksFolder) {
		l.hosts.avoid(to.host)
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
	return awserror.MayPass(err) && !errors.Is(err, errWrongSecret) || status(err) == http.StatusConflict || errors.Is(err, context.DeadlineExceeded)
}
