// Package awserror decides which errors of the AWS SDK may pass. The store and the launcher
// try again by themselves, in ways that the SDK cannot, but the SDK knows when that is of use.
package awserror

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"
)

// MayPass reports whether err is the SDK's, and the same request could succeed later.
// That includes a signature by a wrong clock, which the SDK corrects by the reply.
func MayPass(err error) bool {
	reply, wasSent := errors.AsType[*awshttp.ResponseError](err)
	switch {
	case is[passing](err), wasRetried(err):
		return true
	case !is[smithy.APIError](err):
		return wasSent // Its reply is missing or damaged.
	case wasSent && reply.HTTPStatusCode() >= http.StatusInternalServerError: // Gateways have more of these than AWS has.
		return reply.HTTPStatusCode() != http.StatusNotImplemented
	}
	return IsThrottling(err) || retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool()
}

// wasRetried reports whether one of the SDK's clients has run out of tries at a reply. Each has rules of its own, and
// those that fetch credentials are out of our reach. A source that has not replied may not exist: see [Credentials.After].
func wasRetried(err error) bool {
	return (is[*retry.MaxAttemptsError](err) || is[ratelimit.QuotaExceededError](err)) && is[withStatus](err)
}

type withStatus interface {
	error
	HTTPStatusCode() int
}

// IsThrottling reports whether a service has asked for fewer requests.
func IsThrottling(err error) bool {
	_, isKnown := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(code(err), "KMS.")] // S3 passes KMS's codes on so.
	reply, wasSent := errors.AsType[*awshttp.ResponseError](err)
	return isKnown || wasSent && (reply.HTTPStatusCode() == http.StatusTooManyRequests || reply.HTTPStatusCode() == http.StatusServiceUnavailable)
}

// IsExpiry reports whether a service has found credentials expired.
func IsExpiry(err error) bool { return strings.TrimSuffix(code(err), "Exception") == "ExpiredToken" }

// LacksCredentials reports whether a request was not sent for want of them. A reply in err is then that of their source.
func LacksCredentials(err error) bool {
	operation, ok := errors.AsType[*smithy.OperationError](err)
	return ok && strings.Contains(operation.Err.Error(), "get identity: ") // The SDK has no type for that.
}

// Credentials follows those of one client through the results of its requests. The zero value is ready, and safe for concurrent use.
type Credentials struct{ wereFound atomic.Bool }

// After takes the result of a request and returns it, marked for MayPass if the next request may get better credentials.
func (c *Credentials) After(ctx context.Context, source aws.CredentialsProvider, err error) error {
	switch {
	case LacksCredentials(err):
		// The SDK cannot tell a source that is down from one that is not there.
		if c.wereFound.Load() && !is[smithy.APIError](err) {
			return passing{err}
		}
	case err == nil || is[*awshttp.ResponseError](err):
		c.wereFound.Store(true)
		if IsExpiry(err) && renew(ctx, source) {
			return passing{err}
		}
	}
	return err
}

// renew has the next request fetch new credentials, and reports whether those may differ.
// The SDK uses them until their last moment by our clock, which may be past by the time that a service looks.
func renew(ctx context.Context, source aws.CredentialsProvider) bool {
	cache, ok := source.(*aws.CredentialsCache)
	if !ok {
		return false
	}
	used, err := cache.Retrieve(ctx)
	cache.Invalidate()
	return err != nil || used.CanExpire // The next request tells what an error means.
}

type passing struct{ error }

func (p passing) Unwrap() error { return p.error }

func code(err error) string {
	if answer, ok := errors.AsType[smithy.APIError](err); ok {
		return answer.ErrorCode()
	}
	return ""
}

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
