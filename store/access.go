package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	endpoints "github.com/aws/smithy-go/endpoints"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Access says how to ask the buckets for which the AWS settings are not enough. journal/each-buckets-own-way.md has the reasons.
type Access struct {
	// Unsigned names the buckets that get no credentials, and RequesterPays those that are told that we pay.
	Unsigned      []string `json:"unsigned,omitempty"`
	RequesterPays []string `json:"requester_pays,omitempty"`
	// Regions has the buckets that have said that they lie in another region. A Client adds to it
	// by itself, at the cost of a request, which it spares the processes that it is passed on to.
	Regions map[string]string `json:"regions,omitempty"`
}

// Check refuses a name that no URL would match, since that bucket would then get credentials after all.
func (a Access) Check() error {
	for _, name := range slices.Concat(a.Unsigned, a.RequesterPays) {
		switch {
		case name == "" || strings.ContainsAny(name, "/* \t"):
			return fmt.Errorf("%q is no bucket's name: for s3://open-data/calls, give open-data", name)
		case slices.Contains(a.Unsigned, name) && slices.Contains(a.RequesterPays, name):
			return fmt.Errorf("nobody can pay without credentials: give %s as --unsigned-bucket or as --requester-pays-bucket, not as both", name)
		}
	}
	return nil
}

// IsUnsigned reports whether a URL lies in a bucket that gets no credentials.
func (a Access) IsUnsigned(url string) bool {
	return slices.ContainsFunc(a.Unsigned, func(name string) bool { return strings.HasPrefix(Absolute(url)+"/", "s3://"+name+"/") })
}

// SetAccess holds for the stores that are opened afterwards. The Client keeps the regions that it knows.
func (c *Client) SetAccess(a Access) {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	c.access.Unsigned, c.access.RequesterPays = a.Unsigned, a.RequesterPays
	maps.Copy(c.access.Regions, a.Regions)
}

// Access returns what was set, with the regions that have been learned since.
func (c *Client) Access() Access {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	return Access{c.access.Unsigned, c.access.RequesterPays, maps.Clone(c.access.Regions)}
}

// regionOf is empty for a bucket that has not objected to the region of the settings.
func (c *Client) regionOf(bucket string) string {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	return c.access.Regions[bucket]
}

// accessTo returns the SDK's option for one bucket.
func (c *Client) accessTo(bucket string) func(*s3.Options) {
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
	client *Client
}

func (r inOwnRegion) ResolveEndpoint(ctx context.Context, p s3.EndpointParameters) (endpoints.Endpoint, error) {
	p.Region = new(cmp.Or(r.client.regionOf(aws.ToString(p.Bucket)), aws.ToString(p.Region)))
	return r.EndpointResolverV2.ResolveEndpoint(ctx, p)
}

// wrongRegionStatuses are S3's answers at the wrong region's server, in a bucket's first hours, and to a signature for the wrong region.
var wrongRegionStatuses = []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusBadRequest}

// learnRegion reports whether the SDK's error names another region than the one that was tried, and if so keeps that.
func (b *bucket) learnRegion(err error, tried string) bool {
	reply, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok || !slices.Contains(wrongRegionStatuses, reply.HTTPStatusCode()) {
		return false
	}
	region := reply.Response.Header.Get("X-Amz-Bucket-Region")
	if !smithyhttp.ValidHostLabel(region) || region == cmp.Or(tried, b.api.Options().Region) { // It becomes part of a host's name.
		return false
	}
	b.client.accessMu.Lock()
	defer b.client.accessMu.Unlock()
	b.client.access.Regions[b.name] = region
	return true
}

var (
	errMoved         = errors.New("the bucket is in another region")
	errNoCredentials = errors.New("no AWS credentials were found")
)

// withAdvice adds what to try to the error of a read or a listing.
func (b *bucket) withAdvice(err error) error {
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
