package submit

import (
	"bytes"
	"encoding/json"
	"io"
	"sync"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// OutputMerger merges the standard output of a job's processes, which they write to
// it one line a call. It is safe for concurrent use.
type OutputMerger struct {
	// Events gets each event at once, so that the file can be followed and
	// outlasts a kill. It may be nil.
	Events io.Writer
	// Text gets whatever else a program prints.
	Text io.Writer

	mu      sync.Mutex
	err     error
	running map[wire.Rank]wire.Incarnation
	// rolledBack is the log entry of the last rollback.
	rolledBack uint32
}

func (m *OutputMerger) Write(line []byte) (int, error) {
	if !bytes.HasPrefix(line, []byte(`{"time":`)) {
		return m.Text.Write(line)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.track(line)
	if m.Events != nil && m.err == nil && m.takeOnce(line) {
		_, m.err = m.Events.Write(line)
	}
	return len(line), nil
}

// takeOnce returns false for a rollback that is in the record already. A takeover repeats the last one, in case it is not.
func (m *OutputMerger) takeOnce(line []byte) bool {
	var e event.Event
	if !bytes.Contains(line, []byte(`"`+event.RolledBack+`"`)) || json.Unmarshal(line, &e) != nil || e.Kind != event.RolledBack {
		return true
	}
	repeated := e.Entry == m.rolledBack
	m.rolledBack = e.Entry
	return !repeated
}

// track notes which ranks have a worker. There may be millions of lines, so it
// decodes only those that could matter.
func (m *OutputMerger) track(line []byte) {
	if !bytes.Contains(line, []byte(`"`+event.Started+`"`)) && !bytes.Contains(line, []byte(`"`+event.Left+`"`)) {
		return
	}
	var e event.Event
	if json.Unmarshal(line, &e) != nil || e.Incarnation < m.running[e.Rank] {
		return
	}
	if m.running == nil {
		m.running = map[wire.Rank]wire.Incarnation{}
	}
	switch e.Kind {
	case event.Started:
		m.running[e.Rank] = e.Incarnation
	case event.Left:
		delete(m.running, e.Rank)
	}
}

// AwaitWorkers waits a few seconds at most for every worker's last event.
func (m *OutputMerger) AwaitWorkers() {
	const limit, poll = 3 * time.Second, 5 * time.Millisecond
	for start := time.Now(); time.Since(start) < limit; time.Sleep(poll) {
		m.mu.Lock()
		running := len(m.running)
		m.mu.Unlock()
		if running == 0 {
			return
		}
	}
}

// Err returns the error that cut the events short, if one did.
func (m *OutputMerger) Err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.err
}
