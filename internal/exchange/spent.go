package exchange

import "slices"

// spentNumbers are those of one caller's requests that the server will not take, or not again. A caller leaves
// out no number, so few lie above the floor: only until a late request comes, or the call of a lost one ends.
type spentNumbers struct {
	// floor is the last of the unbroken run. Those of earlier attempts are all spent, since the caller has left them.
	floor callKey
	above map[uint32]bool
}

func (s *spentNumbers) has(k callKey) bool {
	if k.attempt != s.floor.attempt {
		return k.attempt.Before(s.floor.attempt)
	}
	return k.number <= s.floor.number || s.above[k.number]
}

func (s *spentNumbers) add(k callKey) {
	if s.floor.attempt.Before(k.attempt) {
		*s = spentNumbers{floor: callKey{attempt: k.attempt}}
	}
	switch {
	case s.has(k):
	case k.number == s.floor.number+1:
		for s.floor = k; s.above[s.floor.number+1]; s.floor.number++ {
			delete(s.above, s.floor.number+1)
		}
	case s.above == nil:
		s.above = map[uint32]bool{k.number: true}
	default:
		s.above[k.number] = true
	}
}

// addAllBut adds the numbers up to last, except some, which are sorted.
func (s *spentNumbers) addAllBut(last callKey, except []uint32) {
	s.add(callKey{attempt: last.attempt})
	for number := s.floor.number; s.floor.attempt == last.attempt && number < last.number; number++ {
		if _, excepted := slices.BinarySearch(except, number+1); !excepted {
			s.add(callKey{last.attempt, number + 1})
		}
	}
}
