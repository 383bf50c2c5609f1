package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"lockstep/internal/backlog"
)

// lastEvents is how long an interrupted command still waits for the reader of its events. It leaves time for an orderly end.
const lastEvents = 10 * time.Second

// openEvents opens the file of --events. If that is a pipe, the job does not wait for its reader, but the command's end does.
func openEvents(ctx context.Context, path string) (events io.Writer, end func(), err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, nil, fmt.Errorf("--events: %w", err)
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, func() { file.Close() }, nil
	}
	queued := backlog.New(file, 0)
	return queued, func() {
		defer file.Close()
		waiting, giveUp := context.WithCancel(context.WithoutCancel(ctx))
		defer giveUp()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(lastEvents, giveUp) })()
		if err := queued.Close(waiting); err != nil {
			fmt.Fprintln(os.Stderr, "lockstep: --events:", err)
		}
	}, nil
}
