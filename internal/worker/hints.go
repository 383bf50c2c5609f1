package worker

import (
	"context"
	"path"

	"lockstep/internal/joblog"
)

// Hints are small objects that any worker of a job can find by their names, whether or not the round that left them was saved. They go with its checkpoints.
// No log has them, so all who write one must give it the same meaning, and its reader must check it. Outside a step there are none.
type Hints struct{}

func hintsOf(ctx context.Context, group string) (w *Round, prefix string) {
	source, _ := ctx.Value(scratchKey{}).(scratchSource)
	if source.round == nil {
		return nil, ""
	}
	return source.round, joblog.StatePrefix(source.round.w.job) + "hints/" + group + "/"
}

// Put leaves one, if it can.
func (Hints) Put(ctx context.Context, group, name string, data []byte) {
	if r, prefix := hintsOf(ctx, group); r != nil {
		_ = r.w.out.Put(ctx, prefix+name, data)
	}
}

// List returns the names in a group, if it can.
func (Hints) List(ctx context.Context, group string) (names []string) {
	if r, prefix := hintsOf(ctx, group); r != nil {
		objects, _ := r.w.out.List(ctx, prefix)
		for _, o := range objects {
			names = append(names, path.Base(o.Key))
		}
	}
	return names
}

// Get returns one, or nil.
func (Hints) Get(ctx context.Context, group, name string) (data []byte) {
	if r, prefix := hintsOf(ctx, group); r != nil {
		data, _ = r.w.out.Get(ctx, prefix+name)
	}
	return data
}
