package ask

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"
)

// A Try is one way to get an answer. All tries of a request must give the same.
type Try[T any] struct {
	// Rank is the server, or Several.
	Rank int
	// Do must return soon after ctx has ended. It runs beside other tries, and its result may be dropped, so it should change nothing.
	Do func(ctx context.Context) (T, error)
}

// Several is the Rank of a try that asks more than one.
const Several = -1

// ErrDeclined is the error of a try whose server cannot answer now. The next is then asked at once.
var ErrDeclined = errors.New("no rank has room to answer a request")

// Each returns a try for each of some ranks.
func Each[T any](ranks iter.Seq[int], do func(ctx context.Context, rank int) (T, error)) iter.Seq[Try[T]] {
	return func(yield func(Try[T]) bool) {
		for rank := range ranks {
			if !yield(Try[T]{rank, func(ctx context.Context) (T, error) { return do(ctx, rank) }}) {
				return
			}
		}
	}
}

// First makes one of a group's requests. It begins the first try, and the next whenever the last one is late. It returns the first
// result, or ErrDeclined if all have declined. The other tries have ended by then. tries is iterated more than once.
func First[T any](ctx context.Context, g *Group, tries iter.Seq[Try[T]]) (T, error) {
	q := g.Request()
	answer, err := Page(ctx, q, tries)
	if err == nil {
		g.Answered(q)
	}
	return answer, err
}

// A Request is one whose answer comes in pages. The waits for those add up, and the time between them does not count.
// When it has them all, the caller tells the group that it is Answered.
type Request struct {
	group *Group
	late  chan Why
	// from is the server that answered the last page. Those before it are asked no more, unless the servers are exhausted.
	from      int
	exhausted bool
	byPeer    bool // the last page came from another rank

	// The rest is guarded by the asker's mutex.
	servers         []server // those asked so far
	waited, askedAt time.Duration
	timeouts        int
	told            bool // that the last server is late
}

type server struct {
	rank  int
	tally *tally // nil for the first
	won   bool
}

// Request begins one of the group's requests.
func (g *Group) Request() *Request { return &Request{group: g, late: make(chan Why, 1)} }

// Page is First for the next page. tries must have the same ranks each time.
func Page[T any](ctx context.Context, q *Request, tries iter.Seq[Try[T]]) (none T, _ error) {
	type result struct {
		server int
		answer T
		err    error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	results, next, open := make(chan result), q.from, []int(nil)
	start := func(server int, why Why) bool {
		try, ok := nth(tries, server)
		if !ok {
			return false
		}
		ctx := q.asks(ctx, server, try.Rank, why)
		open = append(open, server)
		running.Go(func() {
			answer, err := try.Do(ctx)
			select {
			case results <- result{server, answer, err}:
			case <-ctx.Done():
			}
		})
		return true
	}
	begin := func(why Why) {
		if start(next, why) {
			next++
			return
		}
		for q.exhausted = true; q.from > 0; { // Those that were passed over are the last hope.
			q.from--
			start(q.from, why)
		}
	}
	for range max(len(q.servers)-q.from, 1) {
		begin("")
	}
	if len(open) > 0 {
		defer q.group.asker.watch(q)()
	}
	for len(open) > 0 {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case why := <-q.late:
			begin(why)
		case r := <-results:
			open = slices.DeleteFunc(open, func(server int) bool { return server == r.server })
			switch {
			case r.err == nil:
				q.answeredBy(r.server, open)
				return r.answer, nil
			case !errors.Is(r.err, ErrDeclined):
				return none, r.err
			case r.server == next-1:
				begin(Declined)
			}
		}
	}
	return none, ErrDeclined
}

func nth[T any](all iter.Seq[T], n int) (none T, ok bool) {
	for one := range all {
		if n--; n < 0 {
			return one, true
		}
	}
	return none, false
}

// asks notes that the nth server is asked, and returns the context in which its bytes are counted.
func (q *Request) asks(ctx context.Context, n, rank int, why Why) context.Context {
	a := q.group.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	if n == len(q.servers) {
		q.servers, q.askedAt, q.told = append(q.servers, server{rank: rank}), q.waited, false
		if n > 0 {
			c := cause{q.group.work, q.servers[0].rank, why}
			if a.copies[c] == nil {
				a.copies[c] = &tally{}
			}
			q.servers[n].tally = a.copies[c]
			a.copies[c].asked++
		}
		if len(q.late) > 0 {
			<-q.late // That was about the server before.
		}
		q.check()
	}
	if n == 0 {
		return ctx
	}
	return context.WithValue(ctx, tallyKey{}, q.servers[n].tally)
}

// answeredBy notes that the nth server was the first to answer, while some others had yet to.
func (q *Request) answeredBy(n int, others []int) {
	a, s := q.group.asker, &q.servers[n]
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, other := range others {
		if rank := q.servers[other].rank; other < n && rank != Several {
			a.late[rank] = true
		}
	}
	delete(a.late, s.rank)
	q.byPeer = s.rank != a.Rank()
	if !q.exhausted {
		q.from = n
	}
	if t := s.tally; t != nil && !s.won {
		s.won = true
		t.won++
		if s.rank != Several && len(t.winners) < mostWinners && !slices.Contains(t.winners, s.rank) {
			t.winners = append(t.winners, s.rank)
		}
	}
}
