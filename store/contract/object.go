package contract

import (
	"regexp"
	"strings"
)

// IsUUID reports whether an upload's id is a UUID. Among the servers that we know, only versitygw's are.
var IsUUID = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`).MatchString

// MayHide reports whether ListStaged may miss the upload while it is being
// published. Discard then stops it only if it is given as Finish returned it.
func (s Staged) MayHide() bool { return IsUUID(s.ID()) }

// WithoutETag begins the Version of an object in S3 that has no ETag, and its size and time follow. A server
// in front of a file system has no ETag for the files that were put there behind its back.
const WithoutETag = "no ETag: "

// HasWeakVersion reports whether other bytes could take o's place and have its Version, as after cp -p behind a server's back.
func (o Object) HasWeakVersion() bool { return strings.HasPrefix(o.Version, WithoutETag) }
