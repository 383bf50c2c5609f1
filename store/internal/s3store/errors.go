package s3store

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"

	"lockstep/internal/awserror"
	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

var (
	errPrecondition = errors.New("the request's condition does not hold")
	errInvalid      = errors.New("the request was refused")
	errInternal     = errors.New("the store has failed")
	errNoSoundCopy  = errors.New("the store cannot read the object")
	errExpired      = errors.New("the credentials have expired")
	errNoAnswer     = errors.New("the reply is incomplete, or is not the store's")
	// errConflict says that the key has held an object since the upload began, and S3 will never complete it.
	errConflict = fmt.Errorf("%w", contract.ErrNotFound)
)

// classify shortens an SDK error, and marks it final unless it may be transient.
func classify(err error) error {
	operation, ok := errors.AsType[*smithy.OperationError](err)
	if !ok {
		return err
	}
	switch {
	case !awserror.LacksCredentials(err):
	case awserror.MayPass(err):
		return fmt.Errorf("the source of the AWS credentials has failed: %w", err)
	case awserror.IsExpiry(err):
		return request.Final(fmt.Errorf("%w: %w", errExpired, err))
	default:
		return request.Final(fmt.Errorf("%w: %w", errNoCredentials, err))
	}
	reply, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok { // it was never sent
		return request.Final(err)
	}
	answer, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return reply.Err
	}
	r := refusal{
		operation: operation.OperationName, status: reply.HTTPStatusCode(), code: answer.ErrorCode(), message: answer.ErrorMessage(),
		hasID: reply.RequestID != "", cause: err,
	}
	return r.meaning()
}

// A refusal is a reply that is not a success.
type refusal struct {
	operation, code, message string
	status                   int
	hasID                    bool
	cause                    error
}

// A rule gives the refusals that it matches a meaning, which is passing or final.
type rule struct {
	matches func(refusal) bool
	means   func(said error) error
}

// rules go by the code first. S3 may send an error in the body of a 200, and the SDK then calls its status 500 whatever it is.
var rules = []rule{
	{hasCode("NoSuchBucket"), only(errors.New("the bucket does not exist"))},
	{hasCode("NoSuchUpload"), only(contract.ErrNotFound)},
	{both(completes, hasCode("ConditionalRequestConflict")), only(errConflict)},
	{hasCode("PreconditionFailed"), only(errPrecondition)},
	{both(hasCode("AuthorizationHeaderMalformed"), says("region")), final(errMoved)},
	{both(hasCode("InvalidPart"), says("same length")), explained(contract.ErrEqualParts)},
	{both(hasStatus(http.StatusBadRequest), both(lists, says("delimiter"))), explained(contract.ErrOnlyFolders)},
	{hasCode("InvalidPart", "InvalidRequest", "EntityTooSmall"), final(errInvalid)},
	{both(isExpiry, mayPass), passing(errExpired)},
	{isExpiry, final(errExpired)},
	// MinIO's word for an object of which too few of its disks have a sound copy
	{hasCode("SlowDownRead"), passing(fmt.Errorf("%w: %w", request.ErrThrottled, errNoSoundCopy))},
	{both(hasStatus(http.StatusInternalServerError), hasCode("AccessDenied")), final(fs.ErrPermission)},
	{isThrottling, passing(request.ErrThrottled)},
	{hasCode(transientCodes...), asSaid},

	// It has neither S3's body, for want of which the SDK made that code up, nor S3's
	// header. A gateway with no server behind it says the same of every key.
	{both(hasCode("NotFound"), func(r refusal) bool { return !r.hasID }), passing(errNoAnswer)},
	{hasStatus(http.StatusNotFound), only(contract.ErrNotFound)},
	{both(completes, hasStatus(http.StatusInternalServerError)), final(errInternal)},
	{hasStatus(http.StatusInternalServerError), passing(errInternal)},
	{hasStatus(http.StatusPreconditionFailed), only(errPrecondition)},
	{hasStatus(http.StatusRequestedRangeNotSatisfiable), only(contract.ErrShort)},
	{hasStatus(http.StatusMovedPermanently, http.StatusTemporaryRedirect), final(errMoved)},
	{hasStatus(http.StatusNotImplemented), final(errors.ErrUnsupported)},
	{hasStatus(http.StatusInsufficientStorage), passing(syscall.ENOSPC)},
	// A gateway's own, such as 499 for a request that was cancelled on its way
	{func(r refusal) bool { return http.StatusText(r.status) == "" || r.status < http.StatusMultipleChoices }, asSaid},
	{mayPass, asSaid},
	{hasStatus(transientStatuses...), asSaid},
	{hasStatus(http.StatusForbidden), final(fs.ErrPermission)},
}

func (r refusal) meaning() error {
	said := request.FromServer(fmt.Errorf("the store answered %d %s", r.status, strings.TrimSuffix(r.code+": "+r.message, ": ")))
	for _, rule := range rules {
		if rule.matches(r) {
			return rule.means(said)
		}
	}
	return request.Final(said)
}

func hasCode(codes ...string) func(refusal) bool {
	return func(r refusal) bool { return slices.Contains(codes, r.code) }
}

func hasStatus(statuses ...int) func(refusal) bool {
	return func(r refusal) bool { return slices.Contains(statuses, r.status) }
}

func says(words string) func(refusal) bool {
	return func(r refusal) bool { return strings.Contains(r.message, words) }
}

func both(a, b func(refusal) bool) func(refusal) bool {
	return func(r refusal) bool { return a(r) && b(r) }
}

func completes(r refusal) bool { return r.operation == "CompleteMultipartUpload" }
func lists(r refusal) bool     { return strings.HasPrefix(r.operation, "List") }
func mayPass(r refusal) bool   { return awserror.MayPass(r.cause) }
func isExpiry(r refusal) bool  { return awserror.IsExpiry(r.cause) }

// isThrottling takes the code that goes with a 503 too.
func isThrottling(r refusal) bool {
	return awserror.IsThrottling(r.cause) || r.code == "ServiceUnavailable"
}

func asSaid(said error) error { return said }

func passing(meaning error) func(error) error {
	return func(said error) error { return fmt.Errorf("%w: %w", meaning, said) }
}

func final(meaning error) func(error) error {
	return func(said error) error { return request.Final(passing(meaning)(said)) }
}

func explained(meaning error) func(error) error {
	return func(said error) error { return request.Final(fmt.Errorf("%w (%w)", meaning, said)) }
}

func only(meaning error) func(error) error {
	return func(error) error { return request.Final(meaning) }
}

// mayHaveActed reports whether the store may carry out, or have carried out, a request that has ended with an error of the SDK.
// It has not if it was never reached, or has itself answered. A bare 503 may be a proxy's, which has given up on a store that goes on.
func mayHaveActed(err error) bool {
	if dialing, ok := errors.AsType[*net.OpError](err); err == nil || ok && dialing.Op == "dial" || awserror.LacksCredentials(err) {
		return false
	}
	reply, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok {
		return true
	}
	switch status := reply.HTTPStatusCode(); {
	case status == http.StatusServiceUnavailable, status == http.StatusInternalServerError:
		return !isStoresError(err)
	case status == http.StatusRequestTimeout, http.StatusText(status) == "":
		return true
	default:
		return status < http.StatusMultipleChoices || status >= http.StatusInternalServerError
	}
}

// These may pass too, though the SDK would not try again.
var (
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusMisdirectedRequest, http.StatusTooEarly}
	// The SDK corrects its clock by the reply that tells it of a skew.
	transientCodes = []string{"RequestTimeTooSkewed", "BadDigest", "XAmzContentChecksumMismatch", "IncompleteBody"}
)

func unlessNotFound(err error) error {
	if errors.Is(err, contract.ErrNotFound) {
		return nil
	}
	return err
}

// isStoresError reports whether an error of the SDK is the store's own word that it is through with a request.
// For a reply without S3's body, the SDK makes a code of the status.
func isStoresError(err error) bool {
	reply, wasSent := errors.AsType[*awshttp.ResponseError](err)
	answer, isAnswered := errors.AsType[smithy.APIError](err)
	return wasSent && isAnswered && (reply.RequestID != "" || answer.ErrorCode() != strings.ReplaceAll(http.StatusText(reply.HTTPStatusCode()), " ", ""))
}
