package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	endpoints "github.com/aws/smithy-go/endpoints"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"lockstep/store/internal/request"
)

// accessTo returns the SDK's option for one bucket.
func accessTo(c *request.Client, bucket string) func(*s3.Options) {
	return func(o *s3.Options) {
		access := c.Access()
		if slices.Contains(access.Unsigned, bucket) {
			o.Credentials = aws.AnonymousCredentials{}
		}
		if slices.Contains(access.RequesterPays, bucket) {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue("X-Amz-Request-Payer", "requester"))
		}
		o.EndpointResolverV2 = inOwnRegion{o.EndpointResolverV2, c}
	}
}

// inOwnRegion gives each request the server of its bucket's region. The SDK signs it for that region too.
type inOwnRegion struct {
	s3.EndpointResolverV2
	client *request.Client
}

func (r inOwnRegion) ResolveEndpoint(ctx context.Context, p s3.EndpointParameters) (endpoints.Endpoint, error) {
	p.Region = new(cmp.Or(r.client.RegionOf(aws.ToString(p.Bucket)), aws.ToString(p.Region)))
	return r.EndpointResolverV2.ResolveEndpoint(ctx, p)
}

// wrongRegionStatuses are S3's answers at the wrong region's server, in a bucket's first hours, and to a signature for the wrong region.
var wrongRegionStatuses = []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusBadRequest}

// learnRegion reports whether the SDK's error names another region than the one that was tried, and if so keeps that.
func (b *Bucket) learnRegion(err error, tried string) bool {
	reply, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok || !slices.Contains(wrongRegionStatuses, reply.HTTPStatusCode()) {
		return false
	}
	region := reply.Response.Header.Get("X-Amz-Bucket-Region")
	if !smithyhttp.ValidHostLabel(region) || region == cmp.Or(tried, b.api.Options().Region) { // It becomes part of a host's name.
		return false
	}
	b.client.SetRegion(b.name, region)
	return true
}

var (
	errMoved         = errors.New("the bucket is in another region")
	errNoCredentials = errors.New("no AWS credentials were found")
)

// withAdvice adds what to try to the error of a read or a listing.
func (b *Bucket) withAdvice(err error) error {
	access, isForbidden := b.client.Access(), errors.Is(err, fs.ErrPermission)
	switch region := access.Regions[b.name]; {
	case errors.Is(err, errMoved) && region != "":
		return fmt.Errorf("%w (it is in %s: unset AWS_ENDPOINT_URL_S3, or name that region's server)", err, region)
	case errors.Is(err, errMoved):
		return fmt.Errorf("%w (set AWS_REGION to the bucket's region, and AWS_ENDPOINT_URL_S3, if it is set, to that region's server)", err)
	case errors.Is(err, errNoCredentials):
		return fmt.Errorf("%w (if it is a public input, try --unsigned-bucket %s)", err, b.name)
	case isForbidden && slices.Contains(access.Unsigned, b.name):
		return fmt.Errorf("%w (it was asked without credentials: leave out --unsigned-bucket %s, or try --requester-pays-bucket %[2]s in its place)", err, b.name)
	case isForbidden && slices.Contains(access.RequesterPays, b.name):
		return fmt.Errorf("%w (besides paying, your credentials need s3:GetObject and s3:ListBucket there)", err)
	case isForbidden:
		return fmt.Errorf("%w (if it is a public input, try --unsigned-bucket %s; if its readers pay, --requester-pays-bucket %[2]s)", err, b.name)
	}
	return err
}
