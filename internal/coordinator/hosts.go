package coordinator

import (
	"context"
	"path"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/wire"
)

// hostsShareOut reports whether the output is a directory that each of several lab hosts should have mounted.
func (c Config) hostsShareOut() bool { return len(c.Platform.Endpoints) > 1 && path.IsAbs(c.Out) }

// onHostsWithOut returns a context whose launches go to hosts that have. They look for the log, which no worker writes.
func (c Config) onHostsWithOut(ctx context.Context, job wire.Job) context.Context {
	if !c.hostsShareOut() {
		return ctx
	}
	return launch.WithFolder(ctx, path.Join(c.Out, joblog.LogPrefix(job)))
}
