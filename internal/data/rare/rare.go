// Package rare lets code say that it has taken a path which no plan or report shows. The tests of test/pairs count by that
// which paths have met. A note changes nothing, and nobody else listens.
package rare

import "context"

// A Path is one that few jobs take.
type Path string

// The paths.
const (
	Slabs        Path = "slabs"
	RemadeMorsel Path = "remade morsel"
)

type listener struct{}

// Listen returns a context under which hear is told of each Note. Goroutines call it at once.
func Listen(ctx context.Context, hear func(Path)) context.Context {
	return context.WithValue(ctx, listener{}, hear)
}

// Note says that the work under ctx has taken a path.
func Note(ctx context.Context, p Path) {
	if hear, ok := ctx.Value(listener{}).(func(Path)); ok {
		hear(p)
	}
}
