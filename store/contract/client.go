package contract

import (
	"fmt"
	"slices"
	"strings"
	"time"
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

// Limits bound what a Client's stores use together.
type Limits struct {
	// Connections is the most connections or open files, hedges included. Uploads
	// get half of them, so that reads are never starved. The default is 32.
	Connections int
	// UploadMemory is the most bytes in the parts that are being sent and one that is
	// being filled. Each further open Upload fills a part too. The default is 128 MiB.
	UploadMemory int64
	// LinkRate is the bytes a second of the process's link, or zero if that is not known.
	// It decides the size of parts, and how long a transfer may take before it is hedged.
	// Off by default: see lockstep.Job.LinkRate.
	LinkRate int64
	// Window is how many reads, and how many writes, may await an answer before any has come.
	// It should be small if many processes begin to use one prefix at once. The default is no limit.
	// Starting at two saved the slice about 160 refused requests. It is off because it only delays a process that is alone;
	// workers set it. See journal/large-requests.md.
	Window int
	// FlushInterval is the least time from one part of an upload to the next that Flush starts. S3 refuses a part only once it has
	// crossed the link, so processes that share a prefix should keep within their share of its writes. Full parts do not wait.
	// It is off because it only delays a process that is alone; workers set it. See journal/paced-writes.md.
	FlushInterval time.Duration
	// WriteInterval is the least time between any two large writes to S3, full parts and repeats too. Parts grow so that the link can still be full.
	// It is off for the same reason. Workers set it to their share of the prefix's writes.
	WriteInterval time.Duration
}

// Counts is what a client has asked of its stores. Reads, Writes and Lists
// count every request sent, as S3 bills them; Retries says how many of those
// were repeats, after a failure or as hedges.
type Counts struct {
	Reads        int64 `json:"reads"`
	Writes       int64 `json:"writes"`
	Lists        int64 `json:"lists"`
	Retries      int64 `json:"retries"`
	BytesRead    int64 `json:"bytes_read"`
	BytesWritten int64 `json:"bytes_written"`
	BytesResent  int64 `json:"bytes_resent"` // those of BytesWritten that another try had sent before
}

// Contact says how a Client's requests to S3 fare.
type Contact struct {
	// Answers counts the final answers, such as an object or its absence.
	Answers int64 `json:"answers,omitempty"`
	// Failure is the last error of the call that has been failing for longest, if one is failing now.
	Failure string `json:"failure,omitempty"`
	// Unreached says that this error is no reply of a server's, so that the way there may be at fault.
	Unreached bool `json:"unreached,omitempty"`
	// Silent says that a call has waited for seconds in which none was answered or moved a byte. It may not have failed yet.
	Silent bool `json:"silent,omitempty"`
	// Waits says that a call is under way.
	Waits bool `json:"waits,omitempty"`
	// Rate is the bytes a second that the link has carried one way in the last seconds, while it had bodies to move, or zero if it has had too few.
	// It is at most the Limits' LinkRate, and that of one connection. Busy says that it is still being measured.
	Rate int64 `json:"rate,omitempty"`
	Busy bool  `json:"busy,omitempty"`
}
