package exchange

import "maps"

// spentNumbers are those of one caller's requests that the server will not take, or not again. A caller
// leaves out no number, so few lie above the floor: only until a late request comes, or a Query after a lost one.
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
	s.addUpTo(callKey{attempt: k.attempt})
	switch {
	case s.has(k):
	case k.number == s.floor.number+1:
		s.floor = k
		s.closeUp()
	case s.above == nil:
		s.above = map[uint32]bool{k.number: true}
	default:
		s.above[k.number] = true
	}
}

func (s *spentNumbers) addUpTo(k callKey) {
	switch {
	case s.floor.attempt.Before(k.attempt):
		*s = spentNumbers{floor: k}
	case s.floor.attempt == k.attempt && s.floor.number < k.number:
		s.floor = k
		maps.DeleteFunc(s.above, func(number uint32, _ bool) bool { return number <= k.number })
		s.closeUp()
	}
}

func (s *spentNumbers) closeUp() {
	for s.above[s.floor.number+1] {
		s.floor.number++
		delete(s.above, s.floor.number)
	}
}
