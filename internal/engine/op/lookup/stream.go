package lookup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

// A stream is a wave's keys for one range of buckets, which it asks for page by page. Servers remember
// nothing of it, so each page may be answered by another.
type stream struct {
	*wave
	bucket.Range
	// numbers are the keys. The first so many are asked for, and the others only set their flags.
	numbers []int32
	asked   int
	sum     uint64 // of their hashes

	// sent counts those that have been in a page, and told those that the owner has heard.
	sent, told int
	heard      bool // all of them, if only that there are none
	// again are the keys that a page had no room to answer, and got has the rows so far of those that were begun.
	again []int32
	got   map[int32]int32
	// most is how many keys the next page should have, going by the last.
	most int
	// declined is called if a server declines the page that is under way.
	declined func()
}

// A question is a request, and the keys that it asks for.
type question struct {
	numbers []int32
	data    []byte
	// Of all its keys, so many are asked again and so many are new.
	again, fresh int
}

// An answer is a question's keys and the reply.
type answer struct {
	numbers []int32
	reply
}

func (s *stream) header(buckets split.BucketSpan, limit int) header {
	h := header{Link: uint16(s.link), From: uint32(buckets.From), To: uint32(buckets.To), Total: uint32(len(s.numbers)), Sum: folded(s.sum), Limit: uint32(limit)}
	if s.Undecided {
		h.Morsel, h.Before = s.morsel.Span, s.before
	}
	return h
}

const everything = 1<<32 - 1

// question completes a request for some keys.
func (s *stream) question(q request, numbers []int32) (question, error) {
	for place, number := range numbers[:min(len(numbers), len(s.again))] {
		if rows := s.got[number]; rows > 0 {
			q.skips = append(q.skips, skip{int32(place), rows})
		}
	}
	if q.Asked = uint32(len(numbers)); s.Sizes.Compress {
		q.keys = s.Buckets.Set.Format.Pack(q.keys)
	}
	data, err := q.marshal()
	return question{numbers: numbers, data: data}, err
}

// next returns the owner's next question, of at most so many keys and for about so many bytes.
func (s *stream) next(most, limit int, insists bool) (question, error) {
	again := min(len(s.again), most)
	numbers := s.numbers[s.sent:min(s.sent+most-again, len(s.numbers))]
	if again > 0 {
		numbers = slices.Concat(s.again[:again], numbers)
	}
	scratch := s.scratch.Get()
	defer s.scratch.Put(scratch)
	keys, rest := s.keys.Marshal((*scratch)[:0], numbers, s.Sizes.Message)
	*scratch = keys
	again = min(again, len(numbers)-len(rest))
	fresh := len(numbers) - len(rest) - again
	q := request{header: s.header(s.BucketSpan, limit), keys: keys}
	q.Offset, q.End, q.Insists = uint32(s.sent), uint32(s.sent+fresh), insists
	asking, err := s.question(q, numbers[:again+min(fresh, max(s.asked-s.sent, 0))])
	asking.again, asking.fresh = again, fresh
	return asking, err
}

// aim is the part of a page that the answers to a request should fill, so that few keys have to be sent again.
const aim = 0.8

// keysFor returns how many keys a first request should have, if its answer may have so many bytes.
func (s *stream) keysFor(limit int) int {
	if s.needsRows() {
		return int(aim*float64(limit)/s.keyAnswerBytes()) + 1
	}
	return len(s.numbers)
}

func (s *stream) run(ctx context.Context, siblings *ask.Group) error {
	for asking, insists := siblings.Request(), false; ; {
		q, err := s.next(cmp.Or(s.most, s.keysFor(s.page)), s.page, insists)
		if err != nil {
			return err
		}
		answers, byOwner, err := s.ask(ctx, asking, q)
		if errors.Is(err, ask.ErrDeclined) { // The owner never declines one who insists.
			asking, insists = siblings.Request(), true
			continue
		} else if err != nil {
			return err
		}
		if err := s.take(ctx, q, answers, byOwner); err != nil {
			return err
		}
		if s.isAnswered() {
			siblings.Answered(asking)
			return s.tell()
		}
	}
}

// isAnswered reports whether no page need follow the last.
func (s *stream) isAnswered() bool { return s.sent == len(s.numbers) && len(s.again) == 0 }

// take collects the answers to a page.
func (s *stream) take(ctx context.Context, q question, answers []answer, byOwner bool) error {
	if byOwner && s.told == s.sent {
		s.told += q.fresh
		s.heard = s.told == len(s.numbers)
	}
	s.again, s.sent = s.again[q.again:], s.sent+q.fresh
	var again []int32
	keys, size := 1, 1
	for _, a := range answers {
		if err := s.collect(ctx, a.numbers, a.reply); err != nil {
			return err
		}
		again, keys, size = append(again, a.numbers[a.Done:]...), keys+int(a.Done), size+int(a.Size)
		if a.Rows > 0 {
			if s.got == nil {
				s.got = map[int32]int32{}
			}
			s.got[a.numbers[a.Done]] = a.Rows
		}
	}
	s.again = append(again, s.again...)
	s.most = max(int(aim*float64(s.page)*float64(keys)/float64(size)), place.Cut)
	return nil
}

// ask gets a page from the owner, or else from the second servers of its buckets.
func (s *stream) ask(ctx context.Context, asking *ask.Request, q question) (_ []answer, byOwner bool, _ error) {
	type page struct {
		answers []answer
		rank    int
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s.declined = sync.OnceFunc(func() { go s.awaitOwner(ctx, end) })
	from := func(ctx context.Context, rank int) (page, error) {
		a, err := s.call(ctx, rank, q)
		return page{[]answer{a}, rank}, err
	}
	tries := ask.Each(s.Buckets.Layout.Of(int(s.From)), from)
	if s.Rows() > 1 && s.Asker.Ranks() > 1 {
		tries = slices.Values([]ask.Try[page]{
			{Rank: s.Owner, Do: func(ctx context.Context) (page, error) { return from(ctx, s.Owner) }},
			{Rank: ask.Several, Do: func(ctx context.Context) (page, error) {
				answers, err := s.askHeirs(ctx, q.numbers)
				return page{answers, ask.Several}, err
			}},
		})
	}
	p, err := ask.Page(ctx, asking, tries)
	return p.answers, p.rank == s.Owner, cmp.Or(context.Cause(ctx), err)
}

// awaitOwner ends the wait for a page that some have declined, if no worker comes for the owner.
// All askers would wait alike, so none would be late, and the round would never end.
func (s *stream) awaitOwner(ctx context.Context, end context.CancelCauseFunc) {
	const longest = 10 * ask.Patience // more than a cold start
	for missing := time.Duration(0); missing < longest; missing += ask.Patience {
		select {
		case <-ctx.Done():
			return
		case <-time.After(ask.Patience):
		}
		if !s.Buckets.Round.Missing(lockstep.Rank(s.Owner)) {
			missing = 0
		}
	}
	end(ErrUnserved)
}

// askHeirs divides some keys among the second servers, so that each has little to load.
func (s *stream) askHeirs(ctx context.Context, numbers []int32) ([]answer, error) {
	var byPart [place.Cut][]int32
	var partOf [place.Cut]int
	parts := s.Buckets.Layout.Heirs(s.Range)
	for i, part := range parts {
		for b := part.From; b < part.To; b++ {
			partOf[b%place.Cut] = i
		}
	}
	for _, number := range numbers {
		i := partOf[s.Buckets.Set.BucketOf(s.keys.Hashes[number])]
		byPart[i] = append(byPart[i], number)
	}
	// Those with no keys are asked too. They are the measure of the others, and will be asked by other ranks anyway.
	siblings, answers := s.Asker.Group("answers", len(parts)), make([]answer, len(parts))
	siblings.Askers = s.askers()
	running, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		running.Go(func() error {
			keys, _ := s.keys.Marshal(nil, byPart[i], everything)
			// Keys fall unevenly, so each may give twice its part.
			q, err := s.question(request{header: s.header(part.BucketSpan, min(2*s.page/len(parts)+1, s.page)), keys: keys}, byPart[i])
			if err != nil {
				return err
			}
			others := func(yield func(int) bool) {
				for rank := range s.Buckets.Layout.Of(int(part.From)) {
					if rank != s.Owner && !yield(rank) {
						return
					}
				}
			}
			answers[i], err = ask.First(ctx, siblings, ask.Each(others, func(ctx context.Context, rank int) (answer, error) { return s.call(ctx, rank, q) }))
			return err
		})
	}
	return answers, running.Wait()
}

func (s *stream) call(ctx context.Context, rank int, q question) (answer, error) {
	data, err := s.Asker.Call(ctx, rank, q.data)
	if err != nil {
		return answer{}, err
	}
	r, err := check(data, rank)
	if r.Status == declined {
		s.declined()
	}
	return answer{q.numbers, r}, err
}

// check returns a rank's reply, unless it is no answer.
func check(data []byte, rank int) (r reply, err error) {
	if err := r.unmarshal(data); err != nil {
		return r, fmt.Errorf("reading rank %d's answers: %w", rank, err)
	}
	switch r.Status {
	case declined:
		return r, ask.ErrDeclined
	case overflowed:
		return r, bucket.ErrOverflow
	case refused:
		return r, ErrRefused
	default:
		return r, nil
	}
}

// tell sends the owner the keys that others have answered, and does not wait. If it was only a little late, it can
// then decide its buckets in this round. If not, nothing is lost: it reports what it has not heard.
func (s *stream) tell() error {
	if s.heard || !s.Undecided {
		return nil
	}
	var requests [][]byte
	for s.sent, s.asked = s.told, 0; requests == nil || s.sent < len(s.numbers); {
		q, err := s.next(len(s.numbers), s.page, true)
		if s.sent, requests = s.sent+q.fresh, append(requests, q.data); err != nil {
			return err
		}
	}
	ctx, asker, owner := s.ctx, s.Asker, s.Owner
	go func() { // It ends with the round.
		for _, request := range requests {
			if _, err := asker.Call(ctx, owner, request); err != nil {
				return
			}
		}
	}()
	return nil
}
