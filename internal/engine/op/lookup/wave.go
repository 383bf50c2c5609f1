package lookup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

// A wave is a morsel whose keys are looked up together.
type wave struct {
	*Lookup
	morsel   op.Morsel
	distinct *index.Set
	keys     key.Keys // those, by number
	keyOf    []int32  // by row
	// The recalled keys need not be asked for, since the morsel before had them. The rest are unknown. Both last until it is proved.
	recalled, unknown []int32
	before            split.Span

	mu          sync.Mutex // for the rest, once keys are asked for
	held        int64
	answerBytes int
	answers     *pair.Partners // nil unless it needsRows
	answerOf    []int32        // by answer, its key
	receipts    receipt        // for all answers

	// These are set once all keys are answered.
	groups *index.Groups // the answers, by key
	found  index.Bitset  // flags the keys that have a partner
}

// hold raises the wave's reservation to some bytes beside those of keyOf, and waits for earlier waves to free them.
// The largest wave may exceed the pool, and then holds all of it.
func (w *wave) hold(ctx context.Context, bytes int) error {
	all := 4*max(w.morsel.Rows(), int64(len(w.keyOf))) + int64(bytes)
	if all > w.Sizes.LargestWave() {
		return memory.ErrTooLarge
	}
	w.forgetUnlessRoom(all)
	more := max(min(all, w.Sizes.Lookup)-w.held, 0)
	w.held += more
	return w.morsel.Memory.Grow(ctx, more)
}

func (w *wave) readKeys(ctx context.Context, in op.Rows) error {
	if err := w.hold(ctx, 0); err != nil {
		return err
	}
	rows, format := int(w.morsel.Rows()), w.Format.KeysOnly()
	distinct := index.NewSet(min(rows, w.Sizes.Distinct+w.Sizes.Distinct/8))
	w.keyOf = huge.Make[int32](0, rows)
	var keys key.Keys
	var passing, theirs []int32
	err := in.Read(ctx, op.Want{Fields: w.Plan.Key}, op.Consumer{Take: func(b op.Batch) error {
		b.Keys(format, &keys)
		numbers := mem.Extend(&w.keyOf, b.Rows())
		if w.filter == nil {
			theirs = distinct.Add(numbers[:0], &keys)
		} else {
			passing = w.filter.Passing(passing, &keys)
			keys.Keep(passing)
			theirs = distinct.Add(theirs[:0], &keys)
			mem.Fill(mem.Bytes(numbers), 0xff) // None
			for i, row := range passing {
				numbers[row] = theirs[i]
			}
		}
		for _, row := range keys.Rejected {
			numbers[row] = pair.Rejected
		}
		if !areNumbered(&keys, theirs, distinct.Keys.Hashes) {
			return lockstep.Fatal(errOtherKeys)
		}
		return w.hold(ctx, distinct.Size())
	}})
	w.distinct, w.keys = distinct, distinct.Keys
	return err
}

// route returns a stream for each range of buckets that must be asked.
func (w *wave) route(stay int) (streams []*stream) {
	set, ranges := w.Buckets.Set, w.Buckets.Layout.Ranges
	asked, bare, sums := make([][]int32, len(ranges)), make([][]int32, len(ranges)), make([]uint64, len(ranges))
	for i, r := range ranges {
		asked[i] = make([]int32, 0, len(w.unknown)*int(r.Rows())/len(w.rangeOf)*9/8+16)
	}
	for _, number := range w.unknown {
		hash := w.keys.Hashes[number]
		if _, isSure := set.Routes.Owner(hash); isSure {
			to := w.rangeOf[place.BucketOf(hash, len(w.rangeOf))]
			asked[to], sums[to] = append(asked[to], number), sums[to]+hash
			continue
		}
		within := set.BucketOf(hash)
		targets, deciders := set.Routes.Hearers(hash, stay)
		for i := range targets.Count {
			to := w.rangeOf[set.Routes.Nth(targets, i)*place.Cut+within]
			asked[to], sums[to] = append(asked[to], number), sums[to]+hash
		}
		for i := range deciders.Count {
			if to := w.rangeOf[set.Routes.Nth(deciders, i)*place.Cut+within]; ranges[to].Undecided {
				bare[to], sums[to] = append(bare[to], number), sums[to]+hash
			}
		}
	}
	for i, r := range ranges {
		if len(asked[i]) > 0 || r.Undecided { // It must hear that there are no keys, too.
			streams = append(streams, &stream{wave: w, Range: r, numbers: append(asked[i], bare[i]...), asked: len(asked[i]), sum: sums[i]})
		}
	}
	// Each rank begins with the next and ends with itself, so that they do not all turn to the same server.
	next := max(slices.IndexFunc(streams, func(s *stream) bool { return s.Owner > w.Asker.Rank() }), 0)
	return slices.Concat(streams[next:], streams[:next])
}

func (w *wave) expectAnswers() {
	const margin = 1.1
	distinct, limit := len(w.keys.Hashes), int(w.Sizes.LargestWave())
	if w.answerOf = make([]int32, 0, distinct+1); !w.needsRows() {
		return
	}
	set := w.Buckets.Set
	w.answers = &pair.Partners{Rows: columnar.NewRowStore(set.Layout), Padding: int32(distinct)}
	w.answers.Rows.Expect(distinct+1, min(int(margin*float64(distinct)*set.RowBytes), limit), limit)
}

// answered returns how many answers the wave holds.
func (w *wave) answered() int {
	if w.needsRows() {
		return w.answers.Rows.Rows()
	}
	return len(w.answerOf)
}

// collect adds a reply to a request for the keys with some numbers.
func (w *wave) collect(ctx context.Context, numbers []int32, r reply) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.batch
	batch.Reset()
	if err := batch.AppendFrame(r.frame); err != nil {
		return fmt.Errorf("reading a lookup's answers: %w", err)
	}
	if int(r.Done) > len(numbers) {
		return lockstep.Fatal(errNotOnce)
	}
	w.receipts.add(r.Receipt, w.answered())
	place := 0
	for _, step := range columnar.Values[int32](&batch.Columns[len(batch.Columns)-1]) {
		if place += int(step); uint(place) >= uint(len(numbers)) {
			return lockstep.Fatal(errOtherAnswers)
		}
		w.answerOf = append(w.answerOf, numbers[place])
	}
	if !w.needsRows() {
		return nil
	}
	return w.appendBatch(ctx)
}

// appendBatch adds the batch's rows to the answers. Replies come in any order, but only their sum is tested, so a replacement decides the same.
func (w *wave) appendBatch(ctx context.Context) error {
	batch := w.batch
	const perAnswer = 16 // for its key, and its place in a group. Each column may add a byte for NULL.
	w.answerBytes += batch.Size() + batch.Rows()*(perAnswer+len(batch.Columns)-stepBytes)
	if err := w.hold(ctx, w.keys.Size()+w.answerBytes); err != nil {
		return err
	}
	if err := w.answers.AppendPacked(batch); err != nil {
		return fmt.Errorf("reading a lookup's answers: %w", err)
	}
	return nil
}

// group groups all answers by key, and proves that each key has its own.
func (w *wave) group() error {
	distinct := len(w.keys.Hashes)
	if w.Plan.Pairs && w.Plan.Alone.Any() {
		w.answerOf = append(w.answerOf, w.answers.Padding)
		if err := w.answers.Append(pair.NullRow(w.Buckets.Set.Schema)); err != nil {
			return lockstep.Fatal(err)
		}
	}
	w.groups = index.NewGroups(w.answerOf, distinct+1, []index.Range{{To: int32(len(w.answerOf))}})
	if w.answerOf, w.found = nil, w.groups.NotEmpty(distinct); w.needsRows() {
		w.answers.Groups = w.groups
	}
	defer func() { w.recalled, w.unknown = nil, nil }()
	return cmp.Or(w.prove(), w.proveFilter())
}
