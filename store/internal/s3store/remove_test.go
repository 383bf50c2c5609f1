package s3store

import (
	"net/http"
	"testing"

	"lockstep/store/contract"
)

// Not every store sends a request id, and many servers and proxies give a reply the type text/html if it has no other.
func TestARemovalThatIsAnsweredWithNoContentIsNoPageWhateverItsType(t *testing.T) {
	scripted(t, func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodDelete {
			return replyOf(204, "", "Content-Type", "text/html; charset=UTF-8", "Content-Length", "0")
		}
		return replyOf(200, "", "ETag", "v")
	}, func(t *testing.T, b *Bucket) {
		if err := b.RemoveVersion(t.Context(), contract.Object{Key: "k", Version: "v"}); err != nil {
			t.Error("removing an object:", err)
		}
		if err := b.Discard(t.Context(), []contract.Staged{{Key: "k", Handle: "id"}}); err != nil {
			t.Error("aborting an upload:", err)
		}
	})
}
