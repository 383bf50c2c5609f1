package s3store

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"lockstep/internal/lazy"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// flaws are the ways in which a server may lose an object if two completions of its upload overlap.
// That cannot be ruled out, since a coordinator may follow one whose request is still running.
type flaws struct {
	// LocalStack begins each completion by emptying the object.
	emptiesObjects bool
	// SeaweedFS keeps every copy of a part, and a completion deletes all but the newest that it sees. If a copy lands
	// between the two, the second deletes what the first publishes. Any server that we do not know may be that one.
	keepsCopies bool
	// Its gateway may also answer 500 or 503 to a part that its filer goes on to store, perhaps with its bytes deleted.
	failsEarly bool
}

// mayKeep reports whether the server may store a part that it has got whole, though the request has ended with an error of the SDK.
func (f flaws) mayKeep(err error) bool {
	answer, isAnswered := errors.AsType[smithy.APIError](err)
	return mayHaveActed(err) || f.failsEarly && isAnswered && slices.Contains([]string{"InternalError", "ServiceUnavailable"}, answer.ErrorCode())
}

// errPartUnanswered has the file written anew, as another upload.
var errPartUnanswered = fmt.Errorf("%w, and this server may lose a part that is sent twice, so %w", contract.ErrSilent, backend.ErrStagedGone)

func headerOf(answer middleware.Metadata) http.Header {
	if reply, ok := awsmiddleware.GetRawResponse(answer).(*smithyhttp.Response); ok {
		return reply.Header
	}
	return nil
}

func isLocalStack(reply http.Header) bool { return reply.Get("X-Localstack") != "" }

func isNamed(reply http.Header, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(strings.ToLower(reply.Get("Server")), name) })
}

// isTried reports whether a reply is from a server that we have run. Those replace a part that is
// sent twice, and do not hide a completion that is under way: MinIO has a lock, and for versitygw see findBusy.
func isTried(reply http.Header) bool {
	return isNamed(reply, "minio", "versitygw") || isLocalStack(reply)
}

// noticingServer sets isTried once a reply has come from such a server.
type noticingServer struct {
	s3.HTTPClient
	isTried *atomic.Bool
}

func (c noticingServer) Do(r *http.Request) (*http.Response, error) {
	reply, err := c.HTTPClient.Do(r)
	if err == nil && !c.isTried.Load() && isTried(reply.Header) {
		c.isTried.Store(true)
	}
	return reply, err
}

// isMinIOs knows its uploads behind a proxy too, which is how it is usually run. Their ids encode two UUIDs with a dot between them.
func isMinIOs(id string) bool {
	text, err := base64.RawURLEncoding.DecodeString(id)
	deployment, rest, _ := strings.Cut(string(text), ".")
	upload, _, _ := strings.Cut(rest, "x")
	return err == nil && contract.IsUUID(deployment) && contract.IsUUID(upload)
}

// isSeaweedFSs knows its uploads behind a proxy too. Their ids are the SHA-1 of the key, and in later releases a UUID.
var isSeaweedFSs = lazy.Compile(`^[0-9a-f]{40}(_[0-9a-f]{32})?$`).MatchString

func (b *Bucket) flawsOf(reply http.Header, id string) flaws {
	replacesParts := b.isAmazons || isNamed(reply, "amazons3") || isTried(reply) || isMinIOs(id)
	return flaws{emptiesObjects: isLocalStack(reply), keepsCopies: !replacesParts, failsEarly: isNamed(reply, "seaweedfs") || isSeaweedFSs(id)}
}
