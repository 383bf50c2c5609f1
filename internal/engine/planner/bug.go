package planner

import (
	"errors"
	"fmt"
	"runtime/debug"

	"lockstep"
)

var errBug = errors.New("the query could not be planned: please report this bug, with the query and what follows")

// CatchBug is deferred by a front end. It makes an error of a panic, as when the binder or the optimizer finds an invariant broken.
// That error fails the job and does not refuse it, since nothing is wrong with the query.
func CatchBug(err *error) {
	if cause := recover(); cause != nil {
		*err = lockstep.Fatal(fmt.Errorf("%w\n%v\n%s", errBug, cause, debug.Stack()))
	}
}

// refuseUnlessBug marks an error that keeps a job from beginning.
func refuseUnlessBug(err error) error {
	if errors.Is(err, errBug) {
		return err
	}
	return lockstep.Refuse(err)
}
