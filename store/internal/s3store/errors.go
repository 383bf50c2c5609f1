package s3store

import (
	"errors"
	"fmt"
	"io/fs"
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
)

// classify shortens an SDK error, and marks it final unless it may be transient.
func classify(err error) error {
	operation, ok := errors.AsType[*smithy.OperationError](err)
	if !ok {
		return err
	}
	mayPass := awserror.MayPass(err)
	switch {
	case !awserror.LacksCredentials(err):
	case mayPass:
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
	status, code := reply.HTTPStatusCode(), answer.ErrorCode()
	err = request.FromServer(fmt.Errorf("the store answered %d %s", status, strings.TrimSuffix(code+": "+answer.ErrorMessage(), ": ")))
	switch {
	case code == "NoSuchBucket":
		return request.Final(errors.New("the bucket does not exist"))
	case status == http.StatusNotFound && code == "NotFound" && reply.RequestID == "":
		// It has neither S3's body, for want of which the SDK made that code up, nor S3's
		// header. A gateway with no server behind it says the same of every key.
		return fmt.Errorf("%w: %w", errNoAnswer, err)
	case status == http.StatusNotFound:
		return request.Final(contract.ErrNotFound)
	case code == "ConditionalRequestConflict" && operation.OperationName == "CompleteMultipartUpload":
		return request.Final(contract.ErrNotFound) // The key has held an object since the upload began, and S3 will never complete it.
	case status == http.StatusInternalServerError && operation.OperationName == "CompleteMultipartUpload":
		return request.Final(fmt.Errorf("%w: %w", errInternal, err))
	case status == http.StatusInternalServerError:
		return fmt.Errorf("%w: %w", errInternal, err)
	case status == http.StatusPreconditionFailed:
		return request.Final(errPrecondition)
	case status == http.StatusRequestedRangeNotSatisfiable:
		return request.Final(contract.ErrShort)
	case status == http.StatusMovedPermanently, status == http.StatusTemporaryRedirect, code == "AuthorizationHeaderMalformed" && strings.Contains(answer.ErrorMessage(), "region"):
		return request.Final(fmt.Errorf("%w: %w", errMoved, err))
	case code == "InvalidPart" && strings.Contains(answer.ErrorMessage(), "same length"):
		return request.Final(fmt.Errorf("%w (%w)", contract.ErrEqualParts, err))
	case status == http.StatusBadRequest && strings.HasPrefix(operation.OperationName, "List") && strings.Contains(answer.ErrorMessage(), "delimiter"):
		return request.Final(fmt.Errorf("%w (%w)", contract.ErrOnlyFolders, err))
	case code == "InvalidPart", code == "InvalidRequest", code == "EntityTooSmall":
		return request.Final(fmt.Errorf("%w: %w", errInvalid, err))
	case status == http.StatusNotImplemented:
		return request.Final(fmt.Errorf("%w: %w", errors.ErrUnsupported, err))
	case status == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	case awserror.IsExpiry(operation) && mayPass:
		return fmt.Errorf("%w: %w", errExpired, err)
	case awserror.IsExpiry(operation):
		return request.Final(fmt.Errorf("%w: %w", errExpired, err))
	case code == "SlowDownRead": // MinIO's word for an object of which too few of its disks have a sound copy
		return fmt.Errorf("%w: %w: %w", request.ErrThrottled, errNoSoundCopy, err)
	case awserror.IsThrottling(operation):
		return fmt.Errorf("%w: %w", request.ErrThrottled, err)
	case http.StatusText(status) == "": // A gateway's own, such as 499 for a request that was cancelled on its way
		return err
	case mayPass, status < 300, slices.Contains(transientStatuses, status), slices.Contains(transientCodes, code):
		return err
	case status == http.StatusForbidden:
		return request.Final(fmt.Errorf("%w: %w", fs.ErrPermission, err))
	}
	return request.Final(err)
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
