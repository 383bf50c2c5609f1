package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/location"
)

// givenVariable has the time, in nanoseconds since 1970, at which a caller such as the Python client was itself called.
// A space and the store.DirectoryID that the output's directory had then may follow.
const givenVariable = "LOCKSTEP_GIVEN"

// sinceCallerBegan returns a context in which --overwrite counts from that time.
func sinceCallerBegan(ctx context.Context) context.Context {
	at, directory, _ := strings.Cut(os.Getenv(givenVariable), " ")
	given, err := strconv.ParseInt(at, 10, 64)
	_ = os.Unsetenv(givenVariable) // It is not for our children.
	if err != nil {
		return ctx
	}
	return location.WithGiven(ctx, time.Unix(0, given), directory)
}
