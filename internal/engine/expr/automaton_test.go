package expr

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestAnAutomatonAgreesWithPackageRegexp(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	draw := func(most int, parts ...string) (text string) {
		for range r.IntN(most + 1) {
			text += parts[r.IntN(len(parts))]
		}
		return text
	}
	parts := strings.Fields(`a a b K . . * + ? *? | ( ) ^ $ \b \B \n \w [^a] [ab] {2} (?i) (?m) (?s) \z \x{212A} (a|b)*a[ab]{9}$`)
	outcomes := map[[2]bool]int{}
	for range 4000 {
		re, err := regexp.Compile(draw(6, parts...))
		if err != nil {
			continue
		}
		a := newAutomaton(re)
		for range 60 {
			s := draw(8, "a", "a", "b", "b", "A", "k", " ", "\n") + draw(r.IntN(2)*60, "a", "b")
			matches, known := a.matches(s)
			if outcomes[[2]bool{matches, known}]++; known && matches != re.MatchString(s) {
				t.Fatalf("%v is said to match %q: %v", re, s, matches)
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("not all of a match, none and too many states were seen: %v", outcomes)
	}
}
