package machine

// workerLoss has what decides whether an attempt can go on after it has lost a worker.
//
// Streams are replayed to a replacement, but calls are not. What a handler has kept of them dies with
// its worker, and a caller's replacement makes its calls again, or others. So a round in which a step
// serves is recovered as with RedoRound.
//
// Any worker that leaves an attempt in which it had a part is lost, whatever the reason. And any
// checkpoint that a call may have affected comes with Up.Serves, from the caller as from the server.
type workerLoss struct {
	// reason is empty until a worker is lost.
	reason string
	// serving says that a worker has sent Up.Serves, which may come before or after the loss.
	serving bool
}

func (m *Machine) lossCostsRound() bool {
	return m.attempt.loss.reason != "" && (m.attempt.loss.serving || m.config.Recovery == RedoRound)
}

// onServing handles Up.Serves.
func (m *Machine) onServing() {
	m.attempt.loss.serving = true
	m.redoIfLossCostsRound()
}

func (m *Machine) redoIfLossCostsRound() {
	if m.phase == running && m.lossCostsRound() {
		m.redo(m.attempt.loss.reason, nil)
	}
}
