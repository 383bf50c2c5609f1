package coordinator

import "lockstep/internal/proto/control"

const lessMemory = "the workers have less memory than it was planned for"

// learnMemory is for a submitter that may not ask Lambda for the function's size. All workers must
// be told the same, so only the first to arrive counts, and lab hosts, which may differ, do not.
func (m *Machine) learnMemory(hello control.Hello) {
	if m.arrivals > 0 || len(m.config.Platform.Endpoints) > 0 || hello.Memory == 0 || hello.Memory >= m.config.Memory {
		return
	}
	m.config.Memory = hello.Memory
	if m.phase != gathering || m.log.Saved != nil {
		return // Later rounds were planned by a coordinator that had learnt it.
	}
	m.phase, m.replanning = writing, lessMemory
	if m.config.Job == 0 {
		m.do(Plan{})
	} else { // One that takes over has not listed the inputs, as a first plan needs.
		m.do(Plan{Last: m.log.Plan})
	}
}
