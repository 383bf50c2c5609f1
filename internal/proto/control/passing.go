package control

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"lockstep/internal/awserror"
	"lockstep/internal/build"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

// passing are the errors that say nothing against a job: the same command may work later.
var passing = []error{
	store.ErrUnavailable, store.ErrSilent, store.ErrChanged, watchdog.ErrStalled, build.ErrOutage, context.Canceled, context.DeadlineExceeded,
	// A disk or a network mount that is failing or full.
	syscall.EIO, syscall.ESTALE, syscall.ETIMEDOUT, syscall.ENOTCONN, syscall.EHOSTDOWN, syscall.EHOSTUNREACH, syscall.ENOSPC, syscall.EDQUOT,
	// A machine that is short of something which others hold.
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EADDRINUSE, syscall.ETXTBSY,
}

// MayPass reports whether trying again could mend err. Such an error never refuses a job, whoever
// has marked it as a refusal, since a schedule does not run a refused job again.
func MayPass(err error) bool {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op != "listen" {
		return true
	}
	return awserror.MayPass(err) || slices.ContainsFunc(passing, func(target error) bool { return errors.Is(err, target) })
}
