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
	// Copied says that a second server has the answer at hand already, so that the first is not waited for. It is set before the first page.
	Copied bool

	group *Group
	// from is the server that answered the last page. Those before it are asked no more, unless the servers are exhausted.
	from      int
	exhausted bool
	byPeer    bool // the last page came from another rank

	// The rest is guarded by the asker's mutex.
	servers []server // those asked so far
	// waited is as of countedAt on the asker's clock. askedAt is what it was when the last server was asked.
	waited, countedAt, askedAt time.Duration
	timeouts                   int
	// told says that the last server is late. late is why, until another is asked.
	told bool
	late Why
	// While a page is under way, it has a place among the asker's waiting requests, and wake is called if it is late.
	place int
	wake  func()
	// endVote, unless it is nil, retracts its vote against the last server.
	endVote func()
}

type server struct {
	rank  int
	tally *tally // nil for the first
	won   bool
}

// Request begins one of the group's requests.
func (g *Group) Request() *Request { return &Request{group: g} }

// Page is First for the next page. tries must have the same ranks each time.
func Page[T any](ctx context.Context, q *Request, tries iter.Seq[Try[T]]) (T, error) {
	r := &race[T]{Request: q, tries: tries, next: q.from}
	r.ctx, r.end = context.WithCancel(ctx)
	defer r.end()

	// Nearly every page needs only its first try, so that has no goroutine of its own. A thousand may be under way.
	first, asked := r.enter(r.next, ""), len(q.servers)
	if first == nil {
		return r.answer, ErrDeclined
	}
	r.mu.Lock()
	r.next++
	for range asked - r.next {
		r.widen("")
	}
	r.mu.Unlock()
	q.group.asker.watch(q, r.onLate)
	first()
	<-r.ctx.Done()
	q.group.asker.unwatch(q)

	r.mu.Lock() // No try begins after this.
	if !r.decided {
		r.err = ctx.Err()
	}
	r.mu.Unlock()
	r.running.Wait()
	return r.answer, r.err
}

// A race is the tries for one page.
type race[T any] struct {
	*Request
	tries   iter.Seq[Try[T]]
	ctx     context.Context // ends when it is decided
	end     context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	next    int   // the server to ask
	open    []int // those that have yet to answer
	decided bool
	answer  T
	err     error
}

// enter returns the function that asks the nth server, or nil if there is no such server.
func (r *race[T]) enter(server int, why Why) (run func()) {
	try, ok := nth(r.tries, server)
	if !ok {
		return nil
	}
	ctx := r.asks(r.ctx, server, try.Rank, why)
	r.open = append(r.open, server)
	return func() {
		answer, err := try.Do(ctx)
		r.onResult(server, &answer, err)
	}
}

// widen asks one more server. If there is none, those that were passed over are the last hope.
func (r *race[T]) widen(why Why) {
	if run := r.enter(r.next, why); run != nil {
		r.next++
		r.running.Go(run)
		return
	}
	for r.exhausted = true; r.from > 0; {
		r.from--
		r.running.Go(r.enter(r.from, why))
	}
}

func (r *race[T]) onLate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	if why := r.takeLate(); why != "" {
		r.widen(why)
	}
}

func (r *race[T]) onResult(server int, answer *T, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	r.open = slices.DeleteFunc(r.open, func(other int) bool { return other == server })
	if err == nil {
		r.answer = *answer
		r.answeredBy(server, r.open)
	} else if errors.Is(err, ErrDeclined) {
		if server == r.next-1 {
			r.widen(Declined)
		}
		if len(r.open) > 0 {
			return
		}
	}
	r.decided, r.err = true, err
	r.end()
}

func nth[T any](all iter.Seq[T], n int) (zero T, ok bool) {
	for one := range all {
		if n--; n < 0 {
			return one, true
		}
	}
	return zero, false
}

// asks notes that the nth server is asked, and returns the context in which its bytes are counted.
func (q *Request) asks(ctx context.Context, n, rank int, why Why) context.Context {
	a := q.group.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	if q.count(); n == len(q.servers) {
		q.servers, q.told, q.late = append(q.servers, server{rank: rank}), false, ""
		if q.retract(); n > 0 {
			q.askedAt = q.waited
			c := cause{q.group.work, q.servers[0].rank, why}
			if a.copies[c] == nil {
				a.copies[c] = &tally{}
			}
			q.servers[n].tally = a.copies[c]
			a.copies[c].asked++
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
			a.findLate(rank)
			a.passed[workOf{q.group.work, rank}] = true
		}
	}
	if a.late[s.rank] {
		a.late[s.rank] = false
	}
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
