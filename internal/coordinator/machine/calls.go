package machine

import (
	"fmt"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// callOrder is the calls of one attempt, each as the first rank to report it made it.
//
// No answer depends on it, since the exchange gives a collective no batch of
// another. Without it, ranks that disagree would wait for each other until the
// round times out, and nobody could say why.
type callOrder struct {
	calls []rankCall
	// mismatch describes the first disagreement, or is empty.
	mismatch string
}

type rankCall struct {
	rank wire.Rank
	call control.Call
}

func (o *callOrder) add(round wire.Round, r wire.Rank, calls control.Calls) {
	if o.mismatch != "" || uint(calls.First) > uint(len(o.calls)) {
		return // After a gap, which a new connection leaves, the worker begins again.
	}
	for i, call := range calls.List {
		n := calls.First + i
		if n == len(o.calls) {
			o.calls = append(o.calls, rankCall{r, call})
		}
		if first := o.calls[n]; first.call != call {
			o.mismatch = fmt.Sprintf("after %d collectives in round %d, rank %d %v, but rank %d %v", n, round, first.rank, first.call, r, call)
			return
		}
	}
}

// onCalls gives the attempt up if a rank's calls are not those of the others.
func (m *Machine) onCalls(r wire.Rank, attempt wire.Attempt, calls control.Calls) {
	if attempt != m.log.Attempt {
		return
	}
	m.attempt.calls.add(attempt.Round, r, calls)
	switch {
	case m.attempt.calls.mismatch == "" || m.phase != running:
	case m.mayHaveRunTwice():
		m.onDivergence(m.attempt.calls.mismatch)
	default:
		m.fail(m.attempt.calls.mismatch + ": every rank must call the same collectives in the same order")
	}
}

// mayHaveRunTwice reports whether two workers may have run one rank's step in this
// attempt. If they decided differently, the ranks can disagree now and still agree
// in another attempt. Whom an earlier coordinator replaced is not known.
func (m *Machine) mayHaveRunTwice() bool {
	return m.config.Takeover && m.setbacks.diverged == 0 || m.replaced
}
