package coordinator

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
		m.replanForMemory(nil)
	case m.log.Plan.Memory == 0: // One that takes over has not listed the inputs, as a first plan needs.
		m.replanForMemory(m.log.Plan)
	}
}

// replanForMemory asks for a plan in the place of last or, if that is nil, for the job's first.
func (m *Machine) replanForMemory(last *joblog.Plan) {
	m.phase, m.replanning = writing, joblog.LessMemory
	m.do(Plan{Last: last})
}
