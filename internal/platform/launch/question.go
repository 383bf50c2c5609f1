package launch

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/lambda"
)

const (
	// A command asks about two questions before its first launch, so an outage at its start gets about a minute.
	questionTimeout = 30 * time.Second
	// Without any answer the endpoint is more likely wrong, and the first launch will take a minute to find that out.
	unansweredTimeout = 5 * time.Second
	// An account may ask only 15 questions a second.
	longQuestionPause = 2 * time.Second
)

// question makes a call that changes nothing. On AWS it tries again while the error may pass. Other lab hosts can answer for one that does not.
func question[In, Out any](ctx context.Context, l *Launcher, call func(context.Context, In, ...func(*lambda.Options)) (Out, error), in In, options ...func(*lambda.Options)) (Out, error) {
	if l.hosts != nil {
		return call(ctx, in, options...)
	}
	began, patience := time.Now(), unansweredTimeout
	for pause := firstPause; ; pause = min(2*pause, longQuestionPause) {
		try, cancel := context.WithTimeout(ctx, callTimeout+min(time.Since(began), questionTimeout/3)) // It may only be slow.
		answer, err := call(try, in, options...)
		err = l.credentials.After(try, l.client.Options().Credentials, err)
		cancel()
		if status(err) != 0 {
			patience = questionTimeout
		}
		if !isTransient(err) || time.Since(began) > patience || sleepUpTo(ctx, pause) != nil {
			return answer, err
		}
	}
}

// waitForHosts limits the wait for lab hosts. On AWS each question has its own limits.
func (l *Launcher) waitForHosts(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if l.hosts == nil {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, limit)
}
