package s3proxy

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Record is one request and what became of it.
type Record struct {
	Start time.Time `json:"start"` // when it reached the proxy
	End   time.Time `json:"end"`   // when the server had answered, or the proxy in its place
	// Op is get, head, list, put, delete, delete-many, trial, trial-many, begin, part, complete,
	// abort, list-uploads or list-parts.
	Op          string `json:"op"`
	Bucket      string `json:"bucket"`
	Key         string `json:"key"` // for a listing, the prefix
	UploadID    string `json:"upload_id,omitempty"`
	Part        int    `json:"part,omitempty"`
	Range       string `json:"range,omitempty"`
	IfNoneMatch bool   `json:"if_none_match,omitempty"`
	Sent        int64  `json:"sent"`     // bytes of the request's body
	Received    int64  `json:"received"` // bytes of the server's answer
	// Try is the client's number for this sending of the request, from 1.
	Try int `json:"try,omitempty"`
	// Body is the request's, for delete-many and for a put of a .json or _SUCCESS.
	Body string `json:"body,omitempty"`
	// Status is the server's answer, whether or not the client got it. It is
	// 0 if the request was kept from the server.
	Status int    `json:"status"`
	ETag   string `json:"etag,omitempty"`
	Fault  Fault  `json:"fault,omitempty"`
}

// Writes tells whether the request needs room on the disk.
func (r Record) Writes() bool {
	return r.Op == "put" || r.Op == "begin" || r.Op == "part" || r.Op == "copy" || r.Op == "complete"
}

// IsRepeat tells whether the client sent the request again, because it was slow or had failed.
func (r Record) IsRepeat() bool { return r.Try > 1 }

func describe(req *http.Request, body []byte) Record {
	query := req.URL.Query()
	r := Record{
		UploadID: query.Get("uploadId"), Range: req.Header.Get("Range"),
		IfNoneMatch: req.Header.Get("If-None-Match") != "", Sent: int64(len(body)),
	}
	r.Bucket, r.Key, _ = strings.Cut(strings.TrimPrefix(req.URL.Path, "/"), "/")
	r.Part, _ = strconv.Atoi(query.Get("partNumber"))
	_, _ = fmt.Sscanf(req.Header.Get("Amz-Sdk-Request"), "attempt=%d", &r.Try) // A presigned request does not say.
	r.Op = strings.ToLower(req.Method)
	switch {
	case r.Op == "get" && query.Has("uploads"):
		r.Op, r.Key = "list-uploads", query.Get("prefix")
	case r.Op == "get" && r.Key == "":
		r.Op, r.Key = "list", query.Get("prefix")
	case query.Has("uploads"):
		r.Op = "begin"
	case r.Op == "delete" && req.Header.Get("If-Match") == noETag:
		r.Op = "trial"
	case query.Has("delete") && strings.Count(string(body), "<Key>") == strings.Count(string(body), noVersion):
		r.Op, r.Body = "trial-many", string(body)
	case query.Has("delete"):
		r.Op, r.Body = "delete-many", string(body)
	case req.Header.Get("X-Amz-Copy-Source") != "":
		r.Op = "copy"
	case r.UploadID != "":
		r.Op = map[string]string{"put": "part", "post": "complete", "delete": "abort", "get": "list-parts"}[r.Op]
	case r.Op == "put" && (strings.HasSuffix(r.Key, ".json") || strings.HasSuffix(r.Key, "_SUCCESS")):
		r.Body = string(body)
	}
	return r
}

// No object has this version or this ETag. A delete that names one for each key should remove nothing, and only tries the bucket's policy.
const noVersion, noETag = "<VersionId>00000000-0000-4000-8000-000000000001</VersionId>", `"00000000000000000000000000000000"`
