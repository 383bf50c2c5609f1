package submit

import (
	"context"
	"fmt"

	"lockstep/internal/proto/control"
)

// Libraries returns what stands for the workers' Python libraries, or nothing if the platform will not say.
// One that cannot say just now gives an error, since the command would otherwise not know its own job.
func (r Remote) Libraries(ctx context.Context, imports []string) (string, error) {
	launcher, err := r.launcher(ctx)
	if err != nil {
		return "", nil //nolint:nilerr // The coordinator will say what is wrong.
	}
	code, err := launcher.Libraries(ctx, imports)
	if control.MayPass(err) {
		return "", fmt.Errorf("asking what libraries the workers have: %w", err)
	}
	return code, nil
}
