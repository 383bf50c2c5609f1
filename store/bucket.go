package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/awserror"
)

// bucket is a Store under one prefix of an S3 bucket.
type bucket struct {
	client *Client
	api    *s3.Client
	name   string
	root   string // with no slash at either end

	credentials awserror.Credentials

	lateWrites      pending // losing tries that replace or remove objects, by key
	lateCreates     pending // losing tries that can undo only a removal, by key
	lateCompletions pending // losing tries that complete uploads, by id
	beginnings      pending // uploads that are being begun or given up, by key

	isAmazons   bool                // which checks its disks, so that what is published needs no recheck
	readingBack *semaphore.Weighted // of bytes
	scratchMu   sync.Mutex
	scratch     *scratch // while any recheck uses it
}

func openBucket(ctx context.Context, location string) (Store, error) {
	name, root, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, fmt.Errorf("s3://%s names no bucket", location)
	}
	cfg, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(awshttp.NewBuildableClient()))
	if err != nil {
		return nil, fmt.Errorf("reading the AWS settings for s3://%s: %w", location, err)
	}
	client := ClientOf(ctx)
	api := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.Region = cmp.Or(o.Region, "us-east-1")
		o.UsePathStyle = o.BaseEndpoint != nil
		usesTLS := !strings.HasPrefix(aws.ToString(o.BaseEndpoint), "http:")
		o.HTTPClient = client.httpClient(cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport(), usesTLS)
		o.RetryMaxAttempts = 1 // a call also sees stalls and broken bodies
		o.APIOptions = append(o.APIOptions, numberTries)
		o.ContinueHeaderThresholdBytes = -1
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.Logger = logging.Nop{}
	})
	return newBucket(client, api, name, strings.Trim(root, "/")), nil
}

// Server returns the URL of the S3 server that the AWS settings name, in the environment or in a
// profile. It is empty for S3 itself, and for settings that are of no use, which Open and requests report.
func Server(ctx context.Context) string {
	// It sends no request. Left to the settings, these two could have it wait for an instance's metadata service or for DNS.
	cfg, err := config.LoadDefaultConfig(ctx, config.WithDefaultsMode(aws.DefaultsModeStandard), config.WithCredentialsProvider(aws.AnonymousCredentials{}))
	if err != nil {
		return ""
	}
	server := aws.ToString(s3.NewFromConfig(cfg).Options().BaseEndpoint)
	if _, err := url.Parse(server); err != nil {
		return ""
	}
	return server
}

func newBucket(client *Client, api *s3.Client, name, root string) *bucket {
	api = s3.New(api.Options(), client.accessTo(name), func(o *s3.Options) { o.HTTPClient = withoutPages{o.HTTPClient} })
	return &bucket{
		client: client, api: api, name: name, root: root,
		isAmazons: isAmazons(api.Options().BaseEndpoint), readingBack: semaphore.NewWeighted(readBackMemory),
	}
}

// withoutPages keeps a gateway's own page, sent with a 2xx, from being taken for the store's word that a request was carried out.
type withoutPages struct{ s3.HTTPClient }

func (c withoutPages) Do(r *http.Request) (*http.Response, error) {
	reply, err := c.HTTPClient.Do(r)
	if err != nil || reply.StatusCode >= http.StatusMultipleChoices {
		return reply, err
	}
	has := reply.Header.Get
	if has("ETag")+has("Last-Modified")+has("X-Amz-Request-Id") != "" {
		return reply, nil
	}
	// The store answers a body with its ETag, and the removal of several objects with XML.
	isWrite := r.Method == http.MethodPut && r.Header.Get("X-Amz-Copy-Source") == ""
	// Some servers call every reply HTML, even one that by its status has no content.
	isPage := reply.StatusCode != http.StatusNoContent && strings.HasPrefix(has("Content-Type"), "text/html")
	if isWrite || isPage || r.URL.Query().Has("delete") && !beginsWithTag(reply) {
		_ = reply.Body.Close()
		return nil, errNoAnswer
	}
	return reply, nil
}

// beginsWithTag looks at the start of a reply's body, and leaves all of it to be read.
func beginsWithTag(reply *http.Response) bool {
	body := bufio.NewReader(reply.Body)
	reply.Body = readCloser{body, reply.Body}
	start, _ := body.Peek(64)
	return bytes.HasPrefix(bytes.TrimLeft(start, "\ufeff \t\r\n"), []byte("<"))
}

type readCloser struct {
	io.Reader
	io.Closer
}

// unsigned leaves a body out of the request's signature. See checksum.
var unsigned = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// under returns the bucket's prefix for keys that begin with prefix. Its slash
// keeps the store out/ away from out2/.
func (b *bucket) under(prefix string) string {
	if b.root == "" {
		return prefix
	}
	return b.root + "/" + prefix
}

func (b *bucket) object(key string) *string {
	if key == "" {
		return &b.root
	}
	return new(b.under(key))
}

func (b *bucket) URL(key string) string { return "s3://" + b.name + "/" + *b.object(key) }

// ask runs a call about key, with S3's errors put in this package's terms.
func ask[T any](ctx context.Context, b *bucket, key string, c call[T]) (T, error) {
	try := c.try
	c.about = b.URL(key)
	var moves atomic.Int32 // Each try that is running may be sent on once. Two regions that name each other end there.
	c.try = func(ctx context.Context, w *watch) (T, error) {
		region := b.client.regionOf(b.name)
		value, err := try(ctx, w)
		if b.learnRegion(err, region) && moves.Add(1) <= mostTries {
			return value, errMoved
		}
		return value, classify(b.credentials.After(ctx, b.api.Options().Credentials, err))
	}
	value, err := c.run(ctx)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, ErrShort) {
		// It is a connection that has ended, which no reader may take for the end of the data.
		err = fmt.Errorf("%w: %s", ErrSilent, err.Error())
	}
	if err != nil && (c.kind == b.client.reading || c.kind == b.client.listing) {
		err = b.withAdvice(err)
	}
	if err != nil {
		return value, fmt.Errorf("%s: %w", c.about, err)
	}
	return value, nil
}

// request asks for an operation of the SDK that moves no body, and whose losing tries do not matter.
func request[In, Out any](ctx context.Context, b *bucket, key string, k *kind, operation func(context.Context, *In, ...func(*s3.Options)) (Out, error), in In) (Out, error) {
	return ask(ctx, b, key, call[Out]{kind: k, try: func(ctx context.Context, _ *watch) (Out, error) { return operation(ctx, &in) }})
}

// withoutValue wraps a try that returns only an error in a call.
func withoutValue(k *kind, try func(context.Context, *watch) error) call[struct{}] {
	return call[struct{}]{kind: k, try: func(ctx context.Context, w *watch) (struct{}, error) { return struct{}{}, try(ctx, w) }}
}

// change runs a call that writes or removes objects. A try that has lost can still
// take effect seconds later, so it is added to late, and the next change to any of
// the same keys waits for it.
func (b *bucket) change(ctx context.Context, keys []string, late *pending, c call[struct{}]) error {
	if err := await(ctx, b.lateWrites.matching(keys...)); err != nil {
		return err
	}
	c.follow = func(answer <-chan outcome[struct{}]) { late.add(keys, func() { <-answer }) }
	_, err := ask(ctx, b, keys[0], c)
	return err
}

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
		return final{fmt.Errorf("%w: %w", errExpired, err)}
	default:
		return final{fmt.Errorf("%w: %w", errNoCredentials, err)}
	}
	reply, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok { // it was never sent
		return final{err}
	}
	answer, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return reply.Err
	}
	status, code := reply.HTTPStatusCode(), answer.ErrorCode()
	err = serverError{fmt.Errorf("the store answered %d %s", status, strings.TrimSuffix(code+": "+answer.ErrorMessage(), ": "))}
	switch {
	case code == "NoSuchBucket":
		return final{errors.New("the bucket does not exist")}
	case status == http.StatusNotFound && code == "NotFound" && reply.RequestID == "":
		// It has neither S3's body, for want of which the SDK made that code up, nor S3's
		// header. A gateway with no server behind it says the same of every key.
		return fmt.Errorf("%w: %w", errNoAnswer, err)
	case status == http.StatusNotFound:
		return final{ErrNotFound}
	case code == "ConditionalRequestConflict" && operation.OperationName == "CompleteMultipartUpload":
		return final{ErrNotFound} // The key has held an object since the upload began, and S3 will never complete it.
	case status == http.StatusInternalServerError && operation.OperationName == "CompleteMultipartUpload":
		return final{fmt.Errorf("%w: %w", errInternal, err)}
	case status == http.StatusInternalServerError:
		return fmt.Errorf("%w: %w", errInternal, err)
	case status == http.StatusPreconditionFailed:
		return final{errPrecondition}
	case status == http.StatusRequestedRangeNotSatisfiable:
		return final{ErrShort}
	case status == http.StatusMovedPermanently, status == http.StatusTemporaryRedirect, code == "AuthorizationHeaderMalformed" && strings.Contains(answer.ErrorMessage(), "region"):
		return final{fmt.Errorf("%w: %w", errMoved, err)}
	case code == "InvalidPart" && strings.Contains(answer.ErrorMessage(), "same length"):
		return final{fmt.Errorf("%w (%w)", ErrEqualParts, err)}
	case status == http.StatusBadRequest && strings.HasPrefix(operation.OperationName, "List") && strings.Contains(answer.ErrorMessage(), "delimiter"):
		return final{fmt.Errorf("%w (%w)", ErrOnlyFolders, err)}
	case code == "InvalidPart", code == "InvalidRequest", code == "EntityTooSmall":
		return final{fmt.Errorf("%w: %w", errInvalid, err)}
	case status == http.StatusNotImplemented:
		return final{fmt.Errorf("%w: %w", errors.ErrUnsupported, err)}
	case status == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	case awserror.IsExpiry(operation) && mayPass:
		return fmt.Errorf("%w: %w", errExpired, err)
	case awserror.IsExpiry(operation):
		return final{fmt.Errorf("%w: %w", errExpired, err)}
	case code == "SlowDownRead": // MinIO's word for an object of which too few of its disks have a sound copy
		return fmt.Errorf("%w: %w: %w", errThrottled, errNoSoundCopy, err)
	case awserror.IsThrottling(operation):
		return fmt.Errorf("%w: %w", errThrottled, err)
	case http.StatusText(status) == "": // A gateway's own, such as 499 for a request that was cancelled on its way
		return err
	case mayPass, status < 300, slices.Contains(transientStatuses, status), slices.Contains(transientCodes, code):
		return err
	case status == http.StatusForbidden:
		return final{fmt.Errorf("%w: %w", fs.ErrPermission, err)}
	}
	return final{err}
}

// These may pass too, though the SDK would not try again.
var (
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusMisdirectedRequest, http.StatusTooEarly}
	// The SDK corrects its clock by the reply that tells it of a skew.
	transientCodes = []string{"RequestTimeTooSkewed", "BadDigest", "XAmzContentChecksumMismatch", "IncompleteBody"}
)

func etag(quoted *string) string { return strings.Trim(aws.ToString(quoted), `"`) }

func unlessNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (b *bucket) head(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	return ask(ctx, b, key, call[*s3.HeadObjectOutput]{kind: b.client.reading, try: func(ctx context.Context, _ *watch) (*s3.HeadObjectOutput, error) {
		return b.tryHead(ctx, key)
	}})
}

func (b *bucket) tryHead(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	head := func() (*s3.HeadObjectOutput, error) {
		out, err := b.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.object(key)})
		if err == nil && out.ETag == nil && out.LastModified == nil {
			return nil, errNoAnswer
		}
		return out, err
	}
	out, err := head()
	reply, _ := errors.AsType[*awshttp.ResponseError](err)
	isRefused := reply != nil && (reply.HTTPStatusCode() == http.StatusBadRequest || reply.HTTPStatusCode() == http.StatusForbidden)
	if !isRefused && !errors.Is(classify(err), errNoAnswer) {
		return out, err
	}
	// The reply to a HEAD has no body by which to know the store's, or a refusal that may pass. That to a GET has.
	got, getErr := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.object(key)})
	if getErr != nil {
		return nil, getErr
	}
	_ = got.Body.Close()
	return head()
}

func (b *bucket) Put(ctx context.Context, key string, parts ...[]byte) error {
	if totalSize(parts) > 2*b.client.budget.Load().partSize {
		return b.putInParts(ctx, key, parts)
	}
	return b.put(ctx, key, parts, nil)
}

func (b *bucket) Create(ctx context.Context, key string, data []byte) error {
	err := b.put(ctx, key, [][]byte{data}, new("*"))
	switch {
	case errors.Is(err, errPrecondition):
		return sameAs(ctx, b, key, data)
	case errors.Is(err, errors.ErrUnsupported):
		return fmt.Errorf("%s: %w", b.URL(""), ErrNoCreateOnce)
	}
	return err
}

func (b *bucket) put(ctx context.Context, key string, parts [][]byte, ifNoneMatch *string) error {
	sum := checksum(parts)
	c := withoutValue(b.client.writingOf(parts), func(ctx context.Context, w *watch) error {
		_, err := b.api.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: b.object(key), Body: body(w, parts), ChecksumCRC32: sum, IfNoneMatch: ifNoneMatch,
		}, unsigned)
		return err
	})
	c.size = totalSize(parts)
	if ifNoneMatch != nil {
		return b.change(ctx, []string{key}, &b.lateCreates, c)
	}
	return b.change(ctx, []string{key}, &b.lateWrites, c)
}
