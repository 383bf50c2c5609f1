package location

import (
	"context"
	"fmt"
	"path"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// CheckNotNested refuses a location that is a partition's directory in another job's
// location, whose readers would take its files for that job's. A directory above that
// cannot be read is passed over, since access is often limited to the output.
func CheckNotNested(ctx context.Context, url string) error {
	for dir := strings.TrimRight(store.Absolute(url), "/"); joblog.IsPartition(path.Base(dir)); {
		dir = dir[:max(strings.LastIndex(dir, "/"), 0)]
		above, err := store.Open(ctx, dir)
		if err == nil {
			_, err = ReadOwner(ctx, above)
		}
		if err == nil {
			return fmt.Errorf("%s would be a partition of the output in %s, and add rows to it: choose another output location", url, dir)
		}
	}
	return nil
}
