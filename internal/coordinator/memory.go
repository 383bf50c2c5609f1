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
	// Later rounds were planned by a coordinator that had learnt it. Only one that
	// a submitter began with has listed the inputs, as a first plan needs.
	if m.phase == gathering && m.log.Saved == nil && m.config.Job == 0 {
		m.phase, m.replanning = writing, lessMemory
		m.do(Plan{})
	}
}
