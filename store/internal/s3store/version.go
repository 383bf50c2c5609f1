package s3store

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

func objectVersion(quotedETag *string, size *int64, modified *time.Time) string {
	// A listing may have fractions of a second, but the header of a read has not.
	return cmp.Or(etag(quotedETag), fmt.Sprintf("%s%d bytes at %d", contract.WithoutETag, aws.ToInt64(size), aws.ToTime(modified).Unix()))
}

// isRacy reports whether an object had no ETag, and was written in the very second of an answer about it.
// It may then be written again and keep its Version.
func isRacy(quotedETag *string, modified *time.Time, answer middleware.Metadata) bool {
	now, dated := awsmiddleware.GetServerTime(answer)
	if !dated {
		now = time.Now()
	}
	// A server's date is cut to seconds, and may be a second old.
	return etag(quotedETag) == "" && now.Sub(aws.ToTime(modified)).Abs() <= 2*time.Second
}

// outwaitRace lets that second pass before anything is read, so that any later write changes the Version.
func outwaitRace(ctx context.Context) error {
	const clockTick = 20 * time.Millisecond // by which a file's time may lag
	return request.Sleep(ctx, time.Second+clockTick)
}

// ifMatch returns the condition that asks for a version, if a store can be asked for it.
func ifMatch(version string) *string {
	if version == "" || strings.HasPrefix(version, contract.WithoutETag) {
		return nil
	}
	return new(`"` + version + `"`)
}

// versionLike returns an object's Version in the terms of another, since a server may
// have an ETag for a read and none for a listing.
func versionLike(other string, quotedETag *string, size *int64, modified *time.Time) string {
	if strings.HasPrefix(other, contract.WithoutETag) {
		quotedETag = nil
	}
	return objectVersion(quotedETag, size, modified)
}

// wholeSize returns the size of the object that an answer has a range of.
func wholeSize(out *s3.GetObjectOutput) *int64 {
	_, total, _ := strings.Cut(aws.ToString(out.ContentRange), "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil {
		return &size
	}
	return out.ContentLength
}
