package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// A message is a key, its answer if it is one, and whether it is its stream's end marker.
type message struct {
	key    row
	answer uint64
	marker bool
}

func (m message) marshal() []byte {
	data := make([]byte, 13+batchSizes[int(m.key)%len(batchSizes)])
	binary.LittleEndian.PutUint32(data, uint32(m.key))
	binary.LittleEndian.PutUint64(data[4:], m.answer)
	if m.marker {
		data[12] = 1
	}
	return data
}

func unmarshal(data []byte) message {
	return message{row(binary.LittleEndian.Uint32(data)), binary.LittleEndian.Uint64(data[4:]), data[12] != 0}
}

type lookupStep struct {
	*lookup
	*lookupTask
	v      *worker
	result lookupResult

	// Each stage begins when the one before has no more to send, to receive or to wait for.
	stages  []func()
	outbox  outbox
	receive func(from wire.Rank, data []byte)
	busy    bool

	requests map[wire.Rank][]row // of the open wave
}

func (l *lookup) begin(v *worker, key string) step {
	s := &lookupStep{lookup: l, lookupTask: l.tasks[string(v.start.Common)], v: v}
	s.result.written = map[row]uint64{}
	if saved := l.results[key]; saved != nil {
		s.result.partition, s.result.flags = saved.partition, saved.flags
	} else if m := v.start.Milestone; m != nil {
		v.m.Skip(m.Streams)
		s.result.partition = l.w.durable[m.State.Key]
		l.w.seen[event.Resumed]++
	} else {
		s.stages = append(s.stages, s.build, func() { v.milestone(s.result.partition) })
	}
	if !s.leftover && v.start.Replaced && v.start.Age > l.lostLimit {
		s.leave(leftReplaced)
	}
	for wave := range l.waves {
		s.stages = append(s.stages, func() { s.work(300 * time.Millisecond) }, func() { s.request(wave) }, s.answer)
	}
	if !v.start.Replay {
		s.stages = append(s.stages, func() { s.work(time.Second) }, s.finish)
	}
	return s
}

func (s *lookupStep) advance() bool {
	switch {
	case len(s.outbox) > 0:
		sent := s.outbox.sendOne(s.v.m)
		if len(s.outbox) == 0 {
			s.v.m.Uncork()
		}
		return sent
	case s.busy || s.v.m.Expecting() || len(s.stages) == 0:
		return false
	}
	next := s.stages[0]
	s.stages = s.stages[1:]
	if next(); len(s.outbox) > 0 {
		s.v.m.Cork()
	}
	return true
}

func (s *lookupStep) use(b exchange.Batch) { s.receive(b.From, b.Data) }

// tick lets a rank that has been told that it is late leave at any moment until it has finished.
func (s *lookupStep) tick() {
	if s.v.unfinished > 0 && !s.leftover && len(s.stages) > 0 && s.w.rng.IntN(3) == 0 {
		s.leave(leftLate)
	}
}

func (s *lookupStep) leave(why event.Kind) {
	if s.result.left == "" {
		s.result.left, s.busy = why, false
	}
}

// work reads or writes the rank's own rows.
func (s *lookupStep) work(d time.Duration) {
	if s.result.left != "" {
		return
	}
	s.busy = true
	s.v.transfer(d, func() {
		s.busy = false
		s.v.flush()
	})
}

// open begins an operation. A rank's stream to itself does not pass through its machine.
func (s *lookupStep) open(from []wire.Rank, receive func(wire.Rank, []byte)) {
	s.receive = receive
	s.v.m.Open(slices.DeleteFunc(slices.Clone(from), func(r wire.Rank) bool { return r == s.v.rank }))
}

func (s *lookupStep) send(to wire.Rank, batches [][]byte) {
	for i, data := range batches {
		if to == s.v.rank {
			s.receive(to, data)
		} else {
			s.outbox = append(s.outbox, outgoing{to: to, data: data, last: i == len(batches)-1 && to%2 == 0})
		}
	}
	if to != s.v.rank {
		s.outbox = append(s.outbox, outgoing{to: to})
	}
}

func (s *lookupStep) everybody() (all []wire.Rank) {
	for r := range wire.Rank(s.ranks()) {
		all = append(all, r)
	}
	return all
}

func (s *lookupStep) asks() bool { return slices.Contains(s.askers, s.v.rank) }

// collects reports whether the rank wants answers.
func (s *lookupStep) collects() bool { return s.asks() && !s.v.start.Replay }

func (s *lookupStep) build() {
	s.open(s.everybody(), func(_ wire.Rank, data []byte) { s.result.partition += exchange.Sum(data) })
	for _, to := range s.everybody() {
		s.send(to, buildBatches(s.v.rank, to))
	}
}

func (s *lookupStep) request(wave int) {
	s.requests = map[wire.Rank][]row{}
	s.open(s.askers, func(from wire.Rank, data []byte) {
		if m := unmarshal(data); !m.marker {
			s.requests[from] = append(s.requests[from], m.key)
		}
	})
	if !s.asks() {
		return
	}
	share := s.shares[s.v.rank]
	for _, to := range s.everybody() {
		var batches [][]byte
		if wave < len(share) && s.ownerOf(share[wave]) == to {
			batches = append(batches, message{key: share[wave]}.marshal())
		}
		s.send(to, append(batches, message{marker: true}.marshal()))
	}
}

func (s *lookupStep) answer() {
	var owners []wire.Rank
	if s.collects() {
		owners = s.everybody()
	}
	s.open(owners, func(_ wire.Rank, data []byte) {
		if m := unmarshal(data); !m.marker {
			s.result.written[m.key] = m.answer
		}
	})
	for _, to := range s.askers {
		var batches [][]byte
		for _, key := range s.requests[to] {
			s.result.flags |= s.flagOf(key)
			batches = append(batches, message{key: key, answer: answerOf(s.result.partition, key)}.marshal())
		}
		s.send(to, append(batches, message{marker: true}.marshal()))
	}
}

func (s *lookupStep) finish() {
	if s.result.left != "" {
		s.result.written = nil
	}
	s.result.decided = s.last && !s.decided[s.v.rank]
	s.results[s.v.finish(0)] = &s.result
}
