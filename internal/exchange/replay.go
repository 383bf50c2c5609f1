package exchange

// replayBuffer is the budget for the batches that a rank has sent in this attempt.
// It holds them even when they are acknowledged, for a receiver's replacement.
//
// Invariant: held is the cost of the batches in the streams' logs, and is over
// limit only if there is just one.
type replayBuffer struct {
	limit, held int64
	// overflowed is set once a batch has not fitted. From then on batches are
	// discarded as soon as they are acknowledged.
	overflowed bool
	// streams is how many the sender remembers. Those beyond freeStreams take room too, and
	// after an overflow are forgotten as soon as their receivers have done with them.
	streams, freeStreams int
}

const (
	// streamCost is what remembering a stream takes, besides its batches.
	streamCost = 256
	// freeStreamsPerRank must cover the open operation, whose streams cannot be forgotten. With a
	// few more, a round of a few all-to-alls forgets none, and can always repeat one that was empty.
	freeStreamsPerRank = 8
)

func (b *replayBuffer) streamsCost() int64 {
	return int64(max(b.streams-b.freeStreams, 0)) * streamCost
}

func (b *replayBuffer) mustForget() bool { return b.overflowed && b.streamsCost() > 0 }

func (b *replayBuffer) used() int64 { return b.held + b.streamsCost() }

// fits is true of any batch in an empty buffer, so that none waits for ever.
func (b *replayBuffer) fits(size int) bool { return b.used() == 0 || b.used()+cost(size) <= b.limit }

// wantsAcks reports whether acknowledgements may soon be needed to make room.
func (b *replayBuffer) wantsAcks() bool { return b.overflowed || b.used() > b.limit/2 }

// replayLog is one stream's part of the replay buffer.
type replayLog struct {
	// first is the number of batches[0]. It is zero until the buffer overflows, never
	// falls, and passes only batches that were acknowledged. Invariant: first <= count.
	first   uint32
	batches []logged
	// These cover the whole stream, with the batches that were discarded.
	bytes  int64
	digest uint64
}

type logged struct {
	data   []byte
	offset int64  // the stream's bytes before it
	digest uint64 // of the stream up to and including it
}

// count is how many batches the program has given the stream.
func (l *replayLog) count() uint32 { return l.first + uint32(len(l.batches)) }

func (l *replayLog) batch(n uint32) *logged { return &l.batches[n-l.first] }

// bytesFrom returns the size of the batches from number n on, where n >= first.
func (l *replayLog) bytesFrom(n uint32) int64 {
	if n >= l.count() {
		return 0
	}
	return l.bytes - l.batch(n).offset
}

func (b *replayBuffer) add(l *replayLog, data []byte, sum uint64) {
	l.digest = mix(l.digest, sum)
	l.batches = append(l.batches, logged{data, l.bytes, l.digest})
	l.bytes += int64(len(data))
	b.held += cost(len(data))
}

// trim discards the batches before number acked, if the buffer has overflowed.
func (b *replayBuffer) trim(l *replayLog, acked uint32) {
	for b.overflowed && l.first < acked && len(l.batches) > 0 {
		b.held -= cost(len(l.batches[0].data))
		l.batches[0] = logged{}
		l.first, l.batches = l.first+1, l.batches[1:]
	}
}
