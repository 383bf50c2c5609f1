package coordinator

import (
	"errors"
	"fmt"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// ErrOtherBuild is why a coordinator does not lead a run.
var ErrOtherBuild = errors.New("the coordinator is another build than the one that submitted the job: " +
	"give a standby that build, or if the executable was replaced meanwhile, run the command again")

// otherCode says why a worker's code is not the run's, or returns "".
func (c Config) otherCode(hello control.Hello) string {
	const advice = "run `lockstep deploy` with the submitter's source or executable, or give that executable to the lab hosts"
	switch {
	case hello.Version != wire.Version:
		return fmt.Sprintf("%v. For the function, %s", identity.Name{Role: identity.Worker, Version: hello.Version}.CheckVersion(), advice)
	case c.Build.Accepts(hello.Build):
		return ""
	case c.Build.Library == "" && c.Build.Source == "" && len(c.Platform.Endpoints) == 0:
		return "a worker has another executable than the one that submitted the job, which cannot be built again here to show what its source is: " +
			"build it anew and submit from its module's directory, or run `lockstep deploy` with that very executable"
	}
	return "a worker is another build than the one that submitted the job: " + advice +
		". If the executable was only replaced while the job ran, run the command again"
}
