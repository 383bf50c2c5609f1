package launch

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/service/lambda"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sys/unix"
)

// folderHeader names a folder that the worker will write beside.
const folderHeader = "X-Lockstep-Folder"

// StatusLacksFolder is the answer of a lab host for which LacksFolder holds.
const StatusLacksFolder = http.StatusConflict

type folderKey struct{}

// WithFolder returns a context whose launches avoid the lab hosts that lack a folder, or have it read-only.
// If all do, they get workers all the same, since a program may write nothing.
func WithFolder(ctx context.Context, folder string) context.Context {
	return context.WithValue(ctx, folderKey{}, folder)
}

func (h *hosts) askForFolder(ctx context.Context) func(*lambda.Options) {
	return func(o *lambda.Options) {
		if folder, ok := ctx.Value(folderKey{}).(string); ok && !h.avoidsAll() {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(folderHeader, url.PathEscape(folder)))
		}
	}
}

// LacksFolder reports whether a launch names a folder that this machine Lacks.
func LacksFolder(r *http.Request) bool {
	folder, _ := url.PathUnescape(r.Header.Get(folderHeader))
	return folder != "" && Lacks(folder)
}

// Lacks reports whether a folder is missing or read-only on this machine.
func Lacks(folder string) bool {
	err := unix.Access(folder, unix.W_OK)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOTCONN)
}
