// Package s3store is a store under one prefix of an S3 bucket.
package s3store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/awserror"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// Bucket is a Store under one prefix of an S3 bucket.
type Bucket struct {
	client *request.Client
	api    *s3.Client
	name   string
	root   string // with no slash at either end

	credentials awserror.Credentials

	lateWrites      request.Pending // losing tries that replace or remove objects, by key
	lateCreates     request.Pending // losing tries that can undo only a removal, by key
	lateCompletions request.Pending // losing tries that complete uploads, by id
	beginnings      request.Pending // uploads that are being begun or given up, by key
	givenUp         sync.Map        // when a try at completing an upload last ended without its answer, by id

	isAmazons   bool                // which checks its disks, so that what is published needs no recheck
	isTried     atomic.Bool         // see the function, and isMinIOs
	published   sync.Map            // has the ids of the uploads that Publish was given before a listing
	readingBack *semaphore.Weighted // of bytes
	scratchMu   sync.Mutex
	scratch     *scratch // while any recheck uses it
}

// Open returns the store at bucket/prefix. It sends no request.
func Open(ctx context.Context, location string) (contract.Store, error) {
	name, root, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, fmt.Errorf("s3://%s names no bucket", location)
	}
	cfg, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(awshttp.NewBuildableClient()))
	if err != nil {
		return nil, fmt.Errorf("reading the AWS settings for s3://%s: %w", location, err)
	}
	client := request.ClientOf(ctx)
	api := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.Region = cmp.Or(o.Region, "us-east-1")
		o.UsePathStyle = o.BaseEndpoint != nil
		usesTLS := !strings.HasPrefix(aws.ToString(o.BaseEndpoint), "http:")
		o.HTTPClient = client.HTTPClient(cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport(), usesTLS)
		o.RetryMaxAttempts = 1 // a call also sees stalls and broken bodies
		o.APIOptions = append(o.APIOptions, numberTries)
		o.ContinueHeaderThresholdBytes = -1
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.Logger = logging.Nop{}
	})
	return newBucket(client, api, name, strings.Trim(root, "/")), nil
}

// Server implements store.Server, which documents it.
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

func newBucket(client *request.Client, api *s3.Client, name, root string) *Bucket {
	b := &Bucket{
		client: client, name: name, root: root,
		isAmazons: isAmazons(api.Options().BaseEndpoint), readingBack: semaphore.NewWeighted(backend.ReadBackMemory),
	}
	b.api = s3.New(api.Options(), accessTo(client, name), func(o *s3.Options) { o.HTTPClient = withoutPages{noticingServer{o.HTTPClient, &b.isTried}} })
	return b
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
func (b *Bucket) under(prefix string) string {
	if b.root == "" {
		return prefix
	}
	return b.root + "/" + prefix
}

func (b *Bucket) object(key string) *string {
	if key == "" {
		return &b.root
	}
	return new(b.under(key))
}

func (b *Bucket) URL(key string) string { return "s3://" + b.name + "/" + *b.object(key) }

// ask runs a call about key, with S3's errors put in this package's terms.
func ask[T any](ctx context.Context, b *Bucket, key string, c request.Call[T]) (T, error) {
	try := c.Try
	c.About = b.URL(key)
	var moves atomic.Int32 // Each try that is running may be sent on once. Two regions that name each other end there.
	c.Try = func(ctx context.Context, w *request.Watch) (T, error) {
		region := b.client.RegionOf(b.name)
		value, err := try(ctx, w)
		if b.learnRegion(err, region) && moves.Add(1) <= request.MostTries {
			return value, errMoved
		}
		return value, classify(b.credentials.After(ctx, b.api.Options().Credentials, err))
	}
	value, err := c.Run(ctx)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, contract.ErrShort) {
		// It is a connection that has ended, which no reader may take for the end of the data.
		err = fmt.Errorf("%w: %s", contract.ErrSilent, err.Error())
	}
	if err != nil && (c.Kind == b.client.Reading || c.Kind == b.client.Listing) {
		err = b.withAdvice(err)
	}
	if err != nil {
		return value, fmt.Errorf("%s: %w", c.About, err)
	}
	return value, nil
}

// askFor asks for an operation of the SDK that moves no body, and whose losing tries do not matter.
func askFor[In, Out any](ctx context.Context, b *Bucket, key string, k *request.Kind, operation func(context.Context, *In, ...func(*s3.Options)) (Out, error), in In) (Out, error) {
	return ask(ctx, b, key, request.Call[Out]{Kind: k, Try: func(ctx context.Context, _ *request.Watch) (Out, error) { return operation(ctx, &in) }})
}

// change runs a call that writes or removes objects. A try that has lost can still
// take effect seconds later, so it is added to late, and the next change to any of
// the same keys waits for it.
func (b *Bucket) change(ctx context.Context, keys []string, late *request.Pending, c request.Call[struct{}]) error {
	if err := request.Await(ctx, b.lateWrites.Matching(keys...)); err != nil {
		return err
	}
	c.Follow = func(answer <-chan request.Outcome[struct{}]) { late.Add(keys, func() { <-answer }) }
	_, err := ask(ctx, b, keys[0], c)
	return err
}

func etag(quoted *string) string { return strings.Trim(aws.ToString(quoted), `"`) }

func (b *Bucket) head(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	return ask(ctx, b, key, request.Call[*s3.HeadObjectOutput]{Kind: b.client.Reading, Try: func(ctx context.Context, _ *request.Watch) (*s3.HeadObjectOutput, error) {
		return b.tryHead(ctx, key)
	}})
}

func (b *Bucket) tryHead(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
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

func (b *Bucket) Put(ctx context.Context, key string, parts ...[]byte) error {
	if request.TotalSize(parts) > 2*b.client.Budget.Load().PartSize {
		return b.putInParts(ctx, key, parts)
	}
	return b.put(ctx, key, parts, nil)
}

func (b *Bucket) Create(ctx context.Context, key string, data []byte) error {
	err := b.put(ctx, key, [][]byte{data}, new("*"))
	switch {
	case errors.Is(err, errPrecondition):
		return backend.SameAs(ctx, b, key, data)
	case errors.Is(err, errors.ErrUnsupported):
		return fmt.Errorf("%s: %w", b.URL(""), contract.ErrNoCreateOnce)
	}
	return err
}

func (b *Bucket) put(ctx context.Context, key string, parts [][]byte, ifNoneMatch *string) error {
	sum := checksum(parts)
	c := request.WithoutValue(b.client.WritingOf(parts), func(ctx context.Context, w *request.Watch) error {
		_, err := b.api.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: b.object(key), Body: request.Body(w, parts), ChecksumCRC32: sum, IfNoneMatch: ifNoneMatch,
		}, unsigned)
		return err
	})
	c.Size = request.TotalSize(parts)
	if ifNoneMatch != nil {
		return b.change(ctx, []string{key}, &b.lateCreates, c)
	}
	return b.change(ctx, []string{key}, &b.lateWrites, c)
}

// numberTries tells the server which try of its call a request is. The SDK, which makes one, would call each the first.
func numberTries(stack *middleware.Stack) error {
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("NumberTries",
		func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
			in.Request.(*smithyhttp.Request).Header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", request.EarlierTries(ctx)+1))
			return next.HandleFinalize(ctx, in)
		}), new(retry.Attempt).ID(), middleware.After)
}

// checksum lets the store check a body. It takes the place of signing the body
// with SHA-256, at a small fraction of the CPU time.
func checksum(parts [][]byte) *string {
	var sum uint32
	for _, p := range parts {
		sum = crc32.Update(sum, crc32.IEEETable, p)
	}
	return new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum)))
}
