package columnar

import (
	"math/rand/v2"
	"testing"
)

func TestOneSlotThatGoesOnWithAnEmptyListIsFoundInEveryPlace(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, top := range []uint8{5, 200} { // Levels of over 127 are not compared eight at a time.
		steps := []pathStep{{0, 1, 0}, {1, 2, 1}, {2, top - 1, 2}, {3, top, 2}}
		element := elementLevels(steps)
		for range 5000 {
			c, want := &Column{Leaf: &Leaf{MaxDef: top, MaxRep: 2}}, true
			for slot := range 1 + r.IntN(40) {
				rep, def := uint8(r.IntN(3)*min(slot, 1)), top-uint8(r.IntN(2))
				if r.IntN(25) == 0 {
					def = uint8(r.IntN(4))
				}
				want = want && (rep == 0 || min(def, c.Def[slot-1]) >= element[rep])
				c.Rep, c.Def = append(c.Rep, rep), append(c.Def, def)
			}
			if c.listsAreWhole(steps) != want {
				t.Fatalf("the levels %v and %v are whole: %v", c.Rep, c.Def, want)
			}
		}
	}
}
