package machine

import (
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
)

// learnMemory is for a submitter that may not ask Lambda for the function's size. All workers must
// be told the same, so only the first to arrive counts, and lab hosts, which may differ, do not.
func (m *Machine) learnMemory(hello control.Hello) {
	if m.arrivals > 0 || len(m.config.Platform.Endpoints) > 0 || hello.Memory == 0 || hello.Memory >= m.config.Memory {
		return
	}
	m.config.Memory = hello.Memory
	switch {
	case m.phase != gathering || m.log.Saved != nil: // open compares it with the plan's.
	case m.config.Job == 0:
		m.replan(nil, joblog.LessMemory)
	case m.log.Plan.Memory == 0: // One that takes over has not listed the inputs, as a first plan needs.
		m.replan(m.log.Plan, joblog.LessMemory)
	}
}

// replanAfterCrash has a plan that goes by the workers' memory made smaller before it is tried again. Lambda does not tell
// a kill for memory from any other crash, so all count.
func (m *Machine) replanAfterCrash() {
	if m.crashed = m.log.Plan.Memory > 0; m.crashed && m.phase == running {
		m.replan(m.log.Plan, joblog.Crashed)
	}
}
