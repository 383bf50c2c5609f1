package worker

import "sync"

// receipts tells a step of each of its seals that the coordinator has confirmed. Those are the first so many.
type receipts struct {
	mu        sync.Mutex
	confirmed int
	awaited   map[int]chan<- error // by the seal's number
	ended     error
}

// expect has result, which has room for that, told what becomes of a seal that has been sent.
func (r *receipts) expect(number int, result chan<- error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case number < r.confirmed:
		result <- nil
	case r.ended != nil:
		result <- r.ended
	case r.awaited == nil:
		r.awaited = map[int]chan<- error{number: result}
	default:
		r.awaited[number] = result
	}
}

func (r *receipts) confirm(seals int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; r.confirmed < seals; r.confirmed++ {
		if result := r.awaited[r.confirmed]; result != nil {
			result <- nil
			delete(r.awaited, r.confirmed)
		}
	}
}

// end gives an error to all that are not confirmed.
func (r *receipts) end(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, result := range r.awaited {
		result <- err
	}
	r.awaited, r.ended = nil, err
}
