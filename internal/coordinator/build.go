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
	const advice = "run `lockstep deploy` with the submitter's source or executable, or give the lab hosts the bootstrap in the zip that its --zip writes"
	const replaced = "If the executable was only replaced while the job ran, run the command again"
	switch {
	case hello.Version != wire.Version:
		return fmt.Sprintf("%v. For the function, %s", identity.Name{Role: identity.Worker, Version: hello.Version}.CheckVersion(), advice)
	case c.Build.Accepts(hello.Build):
		return ""
	case c.Build.Library == "":
		return fmt.Sprintf("a worker is another build: the job names %s, and its executable is %s. To mend that, %s. "+
			"Both sides need the same release of Go, GOFLAGS and --arch, and an executable that you built matches only itself. What follows a + stands for its shared libraries. %s",
			c.Build.Executable, hello.Build.Executable, advice, replaced)
	}
	return "a worker is another build than the one that submitted the job: " + advice + ". " + replaced
}
