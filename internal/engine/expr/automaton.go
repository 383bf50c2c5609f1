package expr

import (
	"encoding/binary"
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// An automaton tells whether a regular expression matches, in one look at a table for each byte. Package regexp has no such
// machine, and tries each place of a string in turn. This one runs that package's own program, and makes its states as they are met.
// It knows only ASCII, and only so many states. See journal/speed-of-functions.md.
type automaton struct {
	program *syntax.Prog
	states  []*automatonState
	numbers map[string]int16
	// next has, for each state and byte, a state or one of the values below.
	next [][utf8.RuneSelf]int16
}

// The first state is that of the start of a string, to which no byte leads.
const notMade, matched, cannotMatch, tooManyStates, mostStates = 0, -1, -2, -3, 256

type automatonState struct {
	waiting []uint32 // instructions
	before  rune     // the last byte, or one that is like it to ^, $ and \b
	// matchesAtEnd says that the string may end here.
	matchesAtEnd bool
}

func newAutomaton(re *regexp.Regexp) *automaton {
	a := &automaton{program: must(syntax.Compile(must(syntax.Parse(re.String(), syntax.Perl)).Simplify())), numbers: map[string]int16{}}
	a.state(nil, -1)
	return a
}

// matches also reports whether it knows.
func (a *automaton) matches(s string) (matches, known bool) {
	at := int16(0)
	for _, b := range []byte(s) {
		if b >= utf8.RuneSelf {
			return false, false
		}
		next := a.next[at][b]
		if next == notMade {
			next = a.step(a.states[at], rune(b))
			a.next[at][b] = next
		}
		if at = next; at < 0 {
			return at == matched, at != tooManyStates
		}
	}
	return a.states[at].matchesAtEnd, true
}

func (a *automaton) step(from *automatonState, r rune) int16 {
	waiting, found := a.follow(from, r)
	switch {
	case found:
		return matched
	case waiting == nil && a.program.StartCond()&syntax.EmptyBeginText != 0:
		return cannotMatch
	case syntax.IsWordChar(r):
		r = 'a'
	case r != '\n':
		r = ' '
	}
	slices.Sort(waiting)
	return a.state(slices.Compact(waiting), r)
}

// follow returns the instructions that wait after a character, which is -1 at the end. It reports whether a match ends before that.
func (a *automaton) follow(from *automatonState, r rune) (waiting []uint32, found bool) {
	context, seen := syntax.EmptyOpContext(from.before, r), make([]bool, len(a.program.Inst))
	for open := append(slices.Clone(from.waiting), uint32(a.program.Start)); len(open) > 0; {
		at := open[len(open)-1]
		if open = open[:len(open)-1]; seen[at] {
			continue
		}
		seen[at] = true
		switch inst := &a.program.Inst[at]; inst.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstAlt, syntax.InstAltMatch:
			open = append(open, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			open = append(open, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^context == 0 {
				open = append(open, inst.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if inst.MatchRune(r) {
				waiting = append(waiting, inst.Out)
			}
		}
	}
	return waiting, false
}

func (a *automaton) state(waiting []uint32, before rune) int16 {
	key := []byte{byte(before)}
	for _, at := range waiting {
		key = binary.AppendUvarint(key, uint64(at))
	}
	if number, ok := a.numbers[string(key)]; ok {
		return number
	}
	if len(a.states) == mostStates {
		return tooManyStates
	}
	s := &automatonState{waiting: waiting, before: before}
	_, s.matchesAtEnd = a.follow(s, -1)
	a.numbers[string(key)], a.states, a.next = int16(len(a.states)), append(a.states, s), append(a.next, [utf8.RuneSelf]int16{})
	return int16(len(a.states) - 1)
}
