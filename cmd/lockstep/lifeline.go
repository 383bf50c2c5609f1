package main

import (
	"context"
	"io"
	"os"
	"strconv"
	"syscall"
)

// lifelineVariable names a descriptor: that of a pipe which a caller, such as the Python client, holds open while it lives.
const lifelineVariable = "LOCKSTEP_LIFELINE"

// untilCallerEnds returns a context that ends when that pipe is closed, as it would on Ctrl-C.
func untilCallerEnds(ctx context.Context) context.Context {
	fd, err := strconv.Atoi(os.Getenv(lifelineVariable))
	if err != nil {
		return ctx
	}
	_ = os.Unsetenv(lifelineVariable) // Neither is for our children.
	syscall.CloseOnExec(fd)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.NewFile(uintptr(fd), "lifeline"))
	}()
	return ctx
}
